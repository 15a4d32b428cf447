# submit-waits-for-own-lock

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release has it too.

**How it showed.** A thread submitted to a column inside its own `with` on it. Once the queue was full it hung, with the lock.

**Cause.** The wait for room was the one wait for a row that did not [look at the waiter's pins](../flush-and-order.md#waits-for-oneself).

**Fix.** It does, in asyncio too, and takes its row back.

The tester saw two more such waits. One was behind a chain of rows for several columns, which the check now follows to its end. The other is `Receipts::take`, which cannot be refused: any thread may yet submit a row whose receipt ends it.

**Test.** `test_submit_waits_for_own_lock` and `Order.AWaitForItsOwnLockIsRefusedThroughAChainOfRows`.

**Cost.** None.
