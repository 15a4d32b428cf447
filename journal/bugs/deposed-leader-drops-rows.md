# deposed-leader-drops-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leader had been revoked and replaced. Inside its `async with` block, `aio.drop_before` succeeded, and erased five rows of the new leader's. The blocking call was refused there.

**Cause.** The drop ran as a task of the library's own loop, which had no guards of its own, so nothing fenced it.

**Fix.** Every such errand acts for the asyncio task that asked for it. See [asyncio-callers.md](../asyncio-callers.md).

**Test.** `test_deposed_leader_drops_rows` in `tests/bugs/test_asyncio.py`.

**Cost.** See that page.
