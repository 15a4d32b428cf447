# reelected-by-blocking-lock-stays-fenced

State: fixed.

Found by a model that tested the later fixes of asyncio's fences. The release does not have it.

**How it showed.** A task of a deposed block won the domain again with a blocking `lock`, and had every row refused.

**Cause.** Only `aio.lock` [shed the lost block's fence](reelected-leader-can-never-append.md).

**Fix.** The blocking calls do too.

**Test.** `test_reelected_by_blocking_lock_stays_fenced`.

**Cost.** None.
