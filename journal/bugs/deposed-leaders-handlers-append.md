# deposed-leaders-handlers-append

State: fixed.

Found by a model that tested Python and asyncio. The release refuses these rows.

**How it showed.** A service opened its socket, and then served inside `async with aio.lock(leader)`. Once it was deposed, its handlers still stored rows.

**Cause.** Since [aio-guard-fails-other-tasks](aio-guard-fails-other-tasks.md), a block fences only the tasks that have its context. A handler's context is a copy from where the server was started.

**Fix.** Every block of a loop fences the loop's callbacks, and the tasks that they start. See [asyncio-callers.md](../asyncio-callers.md#tasks-that-the-context-does-not-place). It had been given up as the opposite of the older bug, but that one's task was started by a task, and a handler is not.

That left a task for a connection that was accepted before the loop's first `aio.lock`. Now the standard loops are watched from the import on, and a task that was not seen being made counts as a handler. See [fences.md](../fences.md#the-oldest-handlers).

**Test.** `test_deposed_leaders_handlers_append`, `test_deposed_leaders_tasks_append[before]`, `test_deposed_leaders_oldest_handlers_append` and `test_a_block_fences_every_task_of_an_unknown_kind_of_loop`.

**Cost.** While any block is open, handlers' rows are not offered, and its loss refuses them. Each new task passes through two more Python functions. Under uvloop, or after a late import, [every task pays that price](aio-guard-fails-other-tasks.md).
