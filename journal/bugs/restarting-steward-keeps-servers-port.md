# restarting-steward-keeps-servers-port

State: fixed.

It was among the README's known issues, with no record of its finder.

**How it showed.** A server was killed just as it restarted its steward, and its port stayed taken.

**Cause.** The child of `posix_spawn()` in `spawn_this_program()` has a copy of the listening socket until it gets a core and closes it.

**Fix.** Each steward is started by a thread with its own table of descriptors, which has only the standard ones and the steward's socket. That thread dies with the server. It lasts as long as its steward, which the kernel kills when its parent thread ends.
Letting a new server try its port again would not help while the child is stopped.

**Test.** `test_restarting_steward_keeps_servers_port`. It now looks for the child under every thread, and still fails on the old code.

**Cost.** One idle thread for each steward.
