# joint-rows-deadlock-two-peers

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** Two peers each held a column and appended to a free one, behind a `submit_all` that needed the other's lock. Both hung.

**Cause.** That of [append-deadlocks-behind-joint-row](append-deadlocks-behind-joint-row.md), with a cycle that neither peer can see.

**Fix.** The append passes another thread's row, and gives up on its own after 3 s. See [waits for oneself](../flush-and-order.md#waits-for-oneself).

**Test.** `test_joint_rows_deadlock_two_peers`, and `Order.AnAppendUnderAGuardGivesUpBehindItsOwnRowForSeveralColumns`.

**Cost.** Behind its own row and a long hold, such an append fails with `busy` though there is no cycle.

**Since then** an append [no longer passes](bound-append-passes-earlier-submission.md) such a row. It fails with `busy` within 3 s. A `lock` of the column still gets past.
