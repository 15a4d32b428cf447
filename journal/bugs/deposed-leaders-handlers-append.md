# deposed-leaders-handlers-append

State: partly fixed.

Found by a model that tested Python and asyncio. The release refuses these rows.

**How it showed.** A service opened its socket, and then served inside `async with aio.lock(leader)`. Once it was deposed, its handlers still stored rows.

**Cause.** Since [aio-guard-fails-other-tasks](aio-guard-fails-other-tasks.md), a block fences only the tasks that have its context. A handler's context is a copy from where the server was started.

**Fix.** Every block of a loop fences the loop's callbacks, and the tasks that they start. See [asyncio-callers.md](../asyncio-callers.md#tasks-that-the-context-does-not-place). It had been given up as the opposite of the older bug, but that one's task was started by a task, and a handler is not.

**What is left.** A task for a connection that was accepted before the loop's first `aio.lock` began to wait. That page says why.

**Test.** `test_deposed_leaders_handlers_append` and `test_deposed_leaders_tasks_append[before]`. `test_deposed_leaders_oldest_handlers_append` is the expected failure.

**Cost.** While any block is open, handlers' rows are not offered, and a revocation refuses them. Each new task passes through one more Python function.
