# nested-block-hides-awaited-tasks-deadlock

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** A task that was started in `aio.lock(a)` appended to `a`. The holder entered `aio.lock(b)` and awaited it, and both waited for ever. The release hangs too.

**Cause.** The fix of [older-tasks-lock-refused-by-bounded-wait](older-tasks-lock-refused-by-bounded-wait.md) refuses a task only if it is inside all of its awaiter's blocks.

**Fix.** Being inside one of them is enough. While the awaiter is asked, the blocks that it has entered since the task began pin nothing, so an older task still waits for those.

**Test.** `test_nested_block_hides_awaited_tasks_deadlock`.

**Cost.** None.
