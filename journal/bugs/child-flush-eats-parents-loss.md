# child-flush-eats-parents-loss

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** A task's row was refused. A task that it had started flushed through `to_thread`, and the first task's own such flush then succeeded.

**Cause.** The child's context was a copy of its parent's, so its thread moved the cursor of the parent's threads.

**Fix.** [One rule](../flush-and-order.md#the-rule), which deletes that cursor.

**Test.** `test_child_flush_eats_parents_loss`.

**Cost.** False alarms for new tasks, which that page tells of.
