# exit-stack-holder-waits-for-own-lock

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A task locked through an `AsyncExitStack`, used `wait_for` once, and then hung in an append to that domain.

**Cause.** The fix of [task-refused-anothers-lock](task-refused-anothers-lock.md) dropped the pin as soon as the task started another.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke).

**Test.** `test_exit_stack_holder_waits_for_own_lock`.

**Cost.** None.
