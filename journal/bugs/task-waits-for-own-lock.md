# task-waits-for-own-lock

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** `aio.lock` or an append inside the same task's `aio.lock`, and `aio.lock` inside its `with`, hung with the lock.

**Cause.** Pins belonged to threads. An `async with` made none, and its wait ran on another thread.

**Fix.** A pin names its caller. An `async with` pins for its task alone, and an await is checked against that task's pins before it starts. Other tasks of the thread may wait as before. We first checked the task that had *called* `aio.append`, which refused a holder that starts the append as a task and unlocks before it awaits it. [A wait that runs in another task](gather-waits-for-own-lock.md) was mended later.

**Test.** `test_task_waits_for_own_lock`.

**Cost.** None.
