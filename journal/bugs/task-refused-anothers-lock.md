# task-refused-anothers-lock

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** `aio.lock` raised `InvalidArgument` for a task that had handed its entered block to a worker, and for a second task with the same `context=`. The release waited.

**Cause.** [An `async with` pins its guards](task-waits-for-own-lock.md) to the caller that entered it, and callers are told apart by their contexts.

**Fix.** The pin goes when the block may have changed hands, or when a second task with that context wants the domain. See [asyncio-callers.md](../asyncio-callers.md#tasks-that-the-context-does-not-place).
Nothing shows a stack being passed through a queue to a task that was already running. Its first task is still refused, and must enter the block in the worker.

**Test.** `test_task_refused_anothers_lock` and `test_task_refused_lock_of_one_that_shares_its_context`.

**Cost.** A task that entered through a stack, started another that is still running and then waits for itself hangs, as in the release.
