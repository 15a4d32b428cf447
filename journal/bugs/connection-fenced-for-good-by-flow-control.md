# connection-fenced-for-good-by-flow-control

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A request called `resume_reading()` inside its block, and was revoked. Every later request of that connection was refused.

**Cause.** The fix of [deposed-blocks-tasks-outlive-fence](deposed-blocks-tasks-outlive-fence.md) kept a lost block's fence in every copy of its context, for good. A transport makes such a copy.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke).

**Test.** `test_connection_fenced_for_good_by_flow_control`.

**Cost.** What a block's callbacks do or start after it has ended is not fenced by it.
