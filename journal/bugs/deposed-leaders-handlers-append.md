# deposed-leaders-handlers-append

State: open.

Found by a model that tested Python and asyncio. The release refuses these rows.

**How it showed.** A service opened its socket, and then served inside `async with aio.lock(leader)`. Once it was deposed, its handlers still stored rows.

**Cause.** Since [aio-guard-fails-other-tasks](aio-guard-fails-other-tasks.md), a block fences only the tasks that have its context. A handler's context is a copy from where the server was started.

**Not fixed.** The two bugs ask for opposite things of a task that does not descend from the block. Fencing each task that is made while a block is open would bring the older one back for every server that takes a short lock. It would also need a
list of all tasks at each grant, and still miss connections that were open before. Start the server inside the block, or pass `under=guard`.

**Test.** `test_deposed_leaders_tasks_append[before]`, an expected failure.
