# last-thread-never-ends-process

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A program submitted a row, closed its table and ended `main` with `pthread_exit`. The process never ended, and SIGTERM did not end it.

**Cause.** The thread that [the exit's wait](exit-from-handler-keeps-locks.md) had just been given lived for ever, with its signals blocked.

**Fix.** Open submitters share it, and the last to close ends it. Once `exit()` has begun it is left alone, since the handler takes no lock.

**Test.** `test_last_thread_never_ends_process`.
