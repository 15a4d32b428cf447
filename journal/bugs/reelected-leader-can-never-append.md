# reelected-leader-can-never-append

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A deposed leader's block started the next campaign. That task won the lock, and had every row refused.

**Cause.** The fix of [deposed-blocks-tasks-outlive-fence](deposed-blocks-tasks-outlive-fence.md) kept a lost block's fence in every copy of its context, for good.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke).

**Test.** `test_reelected_leader_can_never_append`, and `test_another_lock_does_not_free_a_deposed_leaders_task`.

**Cost.** None.
