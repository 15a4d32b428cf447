# joint-row-deadlocks-other-order

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** A thread held `b` and appended to `a`, after another thread's `submit_all` for both. Both columns stood still for 10 s.

**Cause.** The append [passes the row](append-deadlocks-behind-joint-row.md), but the row's task holds `a` while it waits for `b`, and lets go only at its own timeout. The append takes its lock out of order.

**Fix.** While the task waits, it looks every so often for a thread of its own peer that wants a column which it has. Then it lets go, and waits for the column in its way alone before it starts again. Starting again at once would have
stalled each later append as well. Its patience doubles with each such round, so steady lockers cannot keep the row out. A shorter timeout would have cost every such row its place in the queue. Another peer that locks out of order still waits for the timeout, as it would for `append_all`.

**Test.** `Order.JointRowDeadlocksOtherOrder` and `Order.ARowForSeveralColumnsGetsPastLockersThatNeverRest`. `test_joint_row_deadlocks_other_order` shows it on real processes.

**Cost.** The append waits for 50 ms, or up to a second if the row has waited long. Each such round takes one more epoch of the later column.

**Since then** an append [no longer passes](bound-append-passes-earlier-submission.md) such a row. It fails with `busy` within 3 s. A `lock` of the column still gets past.
