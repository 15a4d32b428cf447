# connection-fenced-for-good-by-flow-control

State: open. It was fixed, and came back when [the process became the owner of fences](../fences.md#tasks-that-outlive-their-block).

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A request called `resume_reading()` inside its block, and was revoked. Every later request of that connection was refused.

**Cause.** The fix of [deposed-blocks-tasks-outlive-fence](deposed-blocks-tasks-outlive-fence.md) kept a lost block's fence in every copy of its context, for good. A transport makes such a copy.

**The fix that went.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke). It needed a patch of `create_task`, and what a block's callbacks did or started after its end was not fenced by it. Without the patch, such a request looks just like a lost leader's own task, which must be refused.

**Test.** `test_connection_fenced_for_good_by_flow_control`, an expected failure unless the column is independent.
