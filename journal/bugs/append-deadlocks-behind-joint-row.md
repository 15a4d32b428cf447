# append-deadlocks-behind-joint-row

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A thread held `a` and appended to `b`, after another thread's `submit_all` for both. Neither ended.

**Cause.** The append stood behind the row, which waited for the guard.

**Fix.** The append of a guard's holder passes such a row. It looks for one under the queue's mutex, so none can slip in. See [waits for oneself](../flush-and-order.md#waits-for-oneself).

**Test.** `test_append_deadlocks_behind_joint_row`.

**Cost.** Such an append may pass other threads' earlier rows, and looks through its column's queue.

**Since then** an append [no longer passes](bound-append-passes-earlier-submission.md) such a row. It fails with `busy` within 3 s. A `lock` of the column still gets past.
