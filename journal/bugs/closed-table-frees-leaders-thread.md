# closed-table-frees-leaders-thread

State: fixed.

Found by a model that tried to break the fixes of fences.

**How it showed.** A deposed leader closed its table. Its helper then opened another, and appended behind the next leader's row.

**Cause.** The record of [strays](../strays.md) went with the process's last table of the region.

**Fix.** The thread that drops a lost guard keeps that record for as long as it lives.

**What is left.** If that thread has ended too, the record is gone.

**Test.** `Strays.ClosedTableFreesLeadersThread`.

**Cost.** A small record for each region on which a thread has lost a guard.
