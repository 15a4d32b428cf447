# exit-handlers-rows-vanish

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** An `atexit` handler submitted last rows to an open table. None landed, and nothing was said.

**Cause.** The handler was older than the library's, so the wait for rows had already run.

**Fix.** A submit from the thread that is in `exit()` registers the wait again, and glibc runs it once that handler returns. Other threads do not, or one that never stops submitting would keep the process from ending.

**Test.** `test_exit_handlers_rows_vanish`.

**Cost.** One read of a thread's own flag for each submit.
