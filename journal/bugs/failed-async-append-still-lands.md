# failed-async-append-still-lands

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With no descriptor to spare, `aio.append` raised `System`, and its row landed. A caller that tried again stored it twice.

**Cause.** It submitted the row first, and then made the descriptor to wait on.

**Fix.** The listener is made first. `await submission` cannot do that, since its rows have left, so there the same failure is `Pending`.

**Test.** `test_failed_async_append_still_lands` in `tests/bugs/test_asyncio.py`.

**Cost.** None.
