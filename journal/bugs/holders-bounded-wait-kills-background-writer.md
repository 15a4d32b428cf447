# holders-bounded-wait-kills-background-writer

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A holder waited 0.3 s for an older task, whose append to that column was then refused.

**Cause.** The fix of [gather-waits-for-own-lock](gather-waits-for-own-lock.md) took any such wait for a deadlock.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke).

**Test.** `test_holders_bounded_wait_kills_background_writer`.

**Cost.** A holder that awaits such a task with no timeout hangs, as in the release.
