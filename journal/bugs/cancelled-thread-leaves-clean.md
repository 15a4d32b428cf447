# cancelled-thread-leaves-clean

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A thread was cancelled between two writes. The unwinding destroyed its guard, and the next owner was told clean. The
manual admitted it, against promise 3.

**Cause.** `pthread_cancel` and `pthread_exit` unwind with a foreign exception, which `std::uncaught_exceptions()` does not count.

| Option | Verdict |
|---|---|
| Disable cancellation while a guard is held | A section that blocks could never be cancelled, and `pthread_exit` is not covered |
| A destructor marks dirty unless `unlock()` was called | Breaks every program in the manual |
| An old-style cleanup buffer on the heap, which glibc runs first | A `longjmp` drops it without a word, and the function has no declaration |
| **Read glibc's own "exiting" bit** | Chosen. It keeps no state, and covers both |

Only the last was built. glibc publishes the field's offset for debuggers, as `_thread_db_pthread_cancelhandling`. `unwindings()` adds that
bit to the count of exceptions, so a guard that is both locked and unlocked inside a cleanup handler is still clean.

**Test.** `MutexTest.CancelledThreadLeavesClean`. It will say if a later glibc moves the bit.

**Cost.** One load in each lock and each destructor.

**The attempt to break it** found that [a static link](static-program-cancel-leaves-clean.md) was not covered.
