# aio-submit-reorders-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** 1,000 tasks each appended a row of 16 KB, in order. Once the queue was full, later rows overtook earlier ones.

**Cause.** Each call polled for room by itself, and got its place when it found some.

**Fix.** A call takes its place in the column at once, and then polls only for leave to return. See [asyncio-callers.md](../asyncio-callers.md), also for what that means for a cancellation.

**Test.** `test_aio_submit_reorders_rows` in `tests/bugs/test_asyncio.py`.

**Cost.** A cancelled `aio.submit` may now return its submission.
