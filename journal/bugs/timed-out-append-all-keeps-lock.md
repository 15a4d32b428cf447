# timed-out-append-all-keeps-lock

State: fixed.

Found by a model that tested the fixes of deadlines and rows. The release hangs in the call instead.

**How it showed.** One of two stripes fell silent during `append_all`. The call gave `timeout`, and the column on the healthy stripe stayed locked until the link was back. `read_all` does the same.

**Cause.** The healthy column's release is ordered behind the thread's writes to the silent stripe, though nothing that was committed rests on them.

**Fix.** A draft, a transaction or a repair that fails before its commit leaves no order behind, and nor does a failed release. [One silent stripe](../silent-stripes.md) says why that is safe.

**Test.** `test_timed_out_append_all_keeps_lock`, `Bystanders.TimedOutAppendAllKeepsLock` and `Bystanders.OutlastALockedRead`.

**Cost.** None.
