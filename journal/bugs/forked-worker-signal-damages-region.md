# forked-worker-signal-damages-region

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A `multiprocessing` pool replaced a worker while the main thread waited in a fablock call. When that worker later handled a signal, the signal's number was written over the region's header.

**Cause.** During a wait, Python is told to write signals' numbers to a pipe. The pool forks from another thread, so the child inherited that setting. Our handler for forks closed the pipe, and the next file that the child opened got its number.

**Fix.** The child first gives Python back the descriptor that it had before, and then closes the pipe. That needs the interpreter, so it is now a hook of `os.register_at_fork`. A fork that bypasses Python closes nothing, and its signals go to the pipe.

**Test.** `test_forked_worker_signal_damages_region` in `tests/bugs/test_interpreters.py`.

**Cost.** None.

Doing without the pipe was considered. The wait would move to another thread, and the main one would run handlers while it kept its place. But a word client orders each thread's accesses behind that thread's own writes, and a call from a handler would have to find and withdraw the wait that it interrupted. It was not built, so a signal still costs a waiter its place.
