# aiohttp-on-uvloop-escapes-leaders-fence

State: fixed.

Found by a model that tested the interfaces. The release refuses the row.

**How it showed.** A deposed leader's handler appended after its successor, with aiohttp on uvloop. So did any task that a callback had made with `asyncio.Task()`.

**Cause.** Handlers were marked by the loop's task factory, which such a task passes by, and a task with no mark was taken for an outsider.

**Fix.** The other way round: a task is an outsider only if it was seen being made. See [fences.md](../fences.md#the-oldest-handlers).

**Test.** `test_aiohttp_on_uvloop_escapes_leaders_fence`, which needs neither package.

**Cost.** A worker that was made in that way is refused while a lost block is open. Such a handler's `to_thread` calls are [not always fenced](unseen-handlers-threads-escape-fence.md).
