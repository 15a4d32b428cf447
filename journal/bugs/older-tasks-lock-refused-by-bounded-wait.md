# older-tasks-lock-refused-by-bounded-wait

State: fixed.

Found by a model that tested the later fixes of asyncio's fences. The release does not have it.

**How it showed.** An older task waited in `aio.lock`, and was refused when the holder waited for it with a timeout.

**Cause.** The fix of [holders-bounded-wait-kills-background-writer](holders-bounded-wait-kills-background-writer.md) asked whether the task is in any block, and its own pending one counted.

**Fix.** It asks whether the task is in all the blocks that its awaiter holds.

**Test.** `test_older_tasks_lock_refused_by_bounded_wait`.

**Cost.** None.
