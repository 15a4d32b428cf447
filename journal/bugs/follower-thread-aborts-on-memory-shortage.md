# follower-thread-aborts-on-memory-shortage

State: fixed.

Found by a model that reviewed the design.

**How it showed.** A follower that was used through its descriptor ended the program with SIGABRT when a row did not fit in memory.

**Cause.** Its thread caught only the library's own errors.

**Fix.** See [follower-skips-rows-after-memory-error](follower-skips-rows-after-memory-error.md). `read` now throws what the thread met.

**Test.** `test_follower_thread_aborts_on_memory_shortage`.

**Cost.** None.
