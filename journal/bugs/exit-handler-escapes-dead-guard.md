# exit-handler-escapes-dead-guard

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** A deposed leader called `exit()` with its dead guard. Its exit handler appended a row, which landed after the next leader's. Called directly, the same function got `revoked`.

**Cause.** A thread's state, with the count of its guards, was freed by a `thread_local` destructor. `exit()` runs those before the handlers, which therefore got a new state with no guards.

**Fix.** The destructor of a `pthread` key frees it. That runs after a thread's objects have gone, and never in `exit()`.

**Test.** `test_exit_handler_escapes_dead_guard`, which fails without the fix.

**Cost.** None.
