# stop-misses-asyncio-waits

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A standby in `with stop: async with aio.lock(...)` waited on after `stop.request()`, and took the lead later.

**Cause.** Only the blocking calls read the context variable that holds the Stops.

**Fix.** An errand takes them along. A wait for room looks at them at each poll, and a wait for a receipt every 50 ms. That one raises `Pending`, as the blocking wait does, since its rows are still on their way.

**Test.** `test_stop_misses_asyncio_waits` in `tests/bugs/test_asyncio.py`.

**Cost.** A timer for each receipt that is awaited inside a Stop.
