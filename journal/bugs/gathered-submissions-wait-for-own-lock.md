# gathered-submissions-wait-for-own-lock

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** `gather` of two submissions hung inside `aio.lock` of their column.

**Cause.** The await of a submission asked only about its own task.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke).

**Test.** `test_gathered_submissions_wait_for_own_lock`.

**Cost.** None.
