# later-faulthandler-dies-of-sigbus

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A program installs a handler of SIGBUS after opening a region by path, or blocks that signal, and the file is cut short. The program dies of SIGBUS.

**Cause, by reading.** The library's own handler is installed once, at the first opening.

**Fix.** A public call unblocks SIGBUS in its thread, and puts the library's handler in front again. Other faults still go to the program's handler.

**Options.** A check at each heartbeat cannot unblock another thread. Putting the same function in front again makes a cycle, since `faulthandler` passes a signal to the handler that it replaced, and ours would pass it back. It also goes on calling a handler that has been withdrawn. So there are eight functions, each with its own predecessor.

**Tests.** `test_later_faulthandler_dies_of_sigbus`, and `test_a_programs_own_sigbus_reaches_its_later_handler` for the cycle.

**Cost.** A read of the coarse clock for each call, and two system calls for each thread in each tick. A thread that calls the library no longer has SIGBUS blocked.

**What is left.** Calls in the same tick as the change, which is up to 10 ms, are not covered. A look in every call would close that, at two system calls for a `submit` that takes half a microsecond.

The library's own threads can also meet the fault before the program's next call. We had missed that, and a full run showed it. So the test's first scene, with no call before the cut, is still an expected failure. Those threads could look for the handler whenever they wake.
