# uvloop-refuses-a-fresh-winners-rows

State: fixed. [The process is now the owner](../fences.md) of its guards, so this is the stated rule on every loop, and `independent` is the way out. What follows is the record from before that.

Found by a model that tried to break the last fixes of asyncio. The release counts guards by thread, and so has the same rule on every loop.

**How it showed.** Under uvloop two tasks led two domains, and their peer was revoked. One won its domain again. Even its `guard.append` raised `Revoked`, for as long as the other stayed in its lost block.

**Cause.** There [every task counts as a handler](../fences.md#the-oldest-handlers), since the fix of [deposed-leaders-handlers-append](deposed-leaders-handlers-append.md). It is what is left of [aio-guard-fails-other-tasks](aio-guard-fails-other-tasks.md).

**Not fixed.** Letting a call through a sound guard pass would also pass a deposed leader's handler that locks the column before it appends, and that is the worse mistake.
Wrapping uvloop's own `create_task` would place the main task's children. But the main task would then have no mark, and [aiohttp's handlers' threads](unseen-handlers-threads-escape-fence.md) would never be fenced. Neither was built.

**Test.** `test_uvloop_refuses_a_fresh_winners_rows`, an expected failure.

**Cost.** The rows are reported as not committed. Ending the lost block frees the rest, and a `Table` for each leader avoids it.
