# gather-waits-for-own-lock

State: open.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** Inside `aio.lock` of a column, `await gather(aio.append(column, row))` hung with the lock. The release does too.

**Cause.** [The check](task-waits-for-own-lock.md) asks about the task that awaits, and `gather` makes a new one.

**Not fixed yet.** Asking about the task that made the call refuses a holder that starts the append and unlocks before it awaits it. The two look the same when the append starts.

**Test.** `test_gather_waits_for_own_lock`, an expected failure.
