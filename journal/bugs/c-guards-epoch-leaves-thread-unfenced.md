# c-guards-epoch-leaves-thread-unfenced

State: fixed.

Found by a model that tested every interface.

**How it showed.** A C program locked in `main` and gave the guard to a thread, which marked it consistent and read its epoch. After a revocation that thread's row landed behind the new leader's. The same program in Python was refused.

**Cause.** Those calls only touched the guard's own fields, and so never counted the thread among those that [have it](moved-guard-rows-land-late.md).

**Fix.** `mark_clean()` and `mark_dirty()` count their caller, in every language. In C, as in Python, so does asking for the epoch or the dirty flag, since neither language can move a guard.

**What stays.** In C++, `epoch()`, `dirty()` and `held()` do not count, and the manual now says so. A thread takes a guard over there by moving it. And `epoch()` may be read while another thread unlocks, as by a callback that logs the loss:
counting would touch the hold, and turn that into a use of freed memory.

**Test.** `test_c_guards_epoch_leaves_thread_unfenced`, for each of the four calls. All fail without the fix.

**Cost.** One comparison in each of those calls.
