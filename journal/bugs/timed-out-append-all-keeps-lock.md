# timed-out-append-all-keeps-lock

State: open.

Found by a model that tested the fixes of deadlines and rows. The release hangs in the call instead.

**How it showed.** One of two stripes fell silent during `append_all`. The call gave `timeout`, and the column on the healthy stripe stayed locked until the link was back. `read_all` does the same.

**Cause.** The healthy column's release is ordered behind the thread's writes to the silent stripe, though nothing that was committed rests on them.

**Not fixed yet.** That order is what keeps a commit safe, so only a call that is known to have committed nothing may drop it. There was no time to make and test that change.

**Test.** `test_timed_out_append_all_keeps_lock`, an expected failure.
