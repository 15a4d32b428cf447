# gather-waits-for-own-lock

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** Inside `aio.lock` of a column, `await gather(aio.append(column, row))` hung with the lock. The release does too.

**Cause.** [The check](task-waits-for-own-lock.md) asks about the task that awaits, and `gather` makes a new one.

**Fix.** It also asks about each task that is awaiting that one. See [asyncio-callers.md](../asyncio-callers.md#tasks-that-the-context-does-not-place). Asking about the task that made the call had refused a holder that starts the append and unlocks before it awaits it.

**Test.** `test_gather_waits_for_own_lock` and `test_a_wait_that_its_holder_awaits_is_refused`.

**Cost.** `wait_for` around such a wait now raises `InvalidArgument` at once, as it does from Python 3.12, and no longer times out.
