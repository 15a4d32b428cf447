# task-refused-anothers-lock

State: open.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** `aio.lock` raised `InvalidArgument` for a task that had handed its entered block to a worker, and for a second task with the same `context=`. The release waited.

**Cause.** [An `async with` pins its guards](task-waits-for-own-lock.md) to the caller that entered it, and callers are told apart by their contexts.

**Not fixed yet.** Nothing shows that a block has been handed on. The pin stays, since the hang that it ends needs only a plain mistake. Enter the block in the worker.

**Test.** `test_task_refused_anothers_lock`, an expected failure.
