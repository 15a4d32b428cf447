# stop-swallows-task-cancel

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** Inside `with stop:`, 119 of 200 cancelled workers went on appending.

**Cause.** [The wait for a `Stop`](stop-misses-asyncio-waits.md) polled with `asyncio.wait_for`. Before Python 3.12 that drops a cancellation which comes once its inner task is done.

**Fix.** A timer sets the event that the task waits for.

**Test.** `test_stop_swallows_task_cancel`, which cancels at each turn of the loop.

**Cost.** None.
