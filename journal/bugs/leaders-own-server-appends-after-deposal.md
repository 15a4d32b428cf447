# leaders-own-server-appends-after-deposal

State: fixed.

Found by a model that tested the later fixes of asyncio's fences.

**How it showed.** A request of a server that had been started inside the block was under way as the leader was deposed. Its row landed once the block had ended.

**Cause.** The fix of [connection-fenced-for-good-by-flow-control](connection-fenced-for-good-by-flow-control.md) let a callback's task inherit no block at all.

**Fix.** It inherits those that are still open as it starts. What a callback does or starts after the block has ended is not fenced by it.

**Test.** `test_leaders_own_server_appends_after_deposal`.

**Cost.** None.
