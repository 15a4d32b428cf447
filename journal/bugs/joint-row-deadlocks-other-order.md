# joint-row-deadlocks-other-order

State: open.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** A thread held `b` and appended to `a`, after another thread's `submit_all` for both. Both columns stood still for 10 s.

**Cause.** The append [passes the row](append-deadlocks-behind-joint-row.md), but the row's task holds `a` while it waits for `b`, and lets go only at its own timeout. The append takes its lock out of order.

**Not fixed yet.** A shorter timeout would cost every such row its place in the queue that much more often. The task should let go when a caller of its own peer waits.

**Test.** `test_joint_row_deadlocks_other_order`, an expected failure.
