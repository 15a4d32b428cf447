# aio-guard-fails-other-tasks

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** While one task was inside `aio.lock`, a revocation refused the rows of every other task of that loop, until the block ended.

**Cause.** Guards were counted by thread.

**Fix.** They are counted by task. See [asyncio-callers.md](../asyncio-callers.md).

**Test.** `test_aio_guard_fails_other_tasks` in `tests/bugs/test_asyncio.py`.

**Cost.** See that page.
