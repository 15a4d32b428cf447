# older-task-refused-for-lock-that-others-close

State: fixed. It came with the fix of [asyncio-holder-waits-for-itself](asyncio-holder-waits-for-itself.md).

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** A task handed its lock on with `pop_all()`, and awaited an older task, whose append was refused.

**Cause.** Only the waiting task's own stacks were asked whether they may change hands.

**Fix.** No older task is refused while any open block may change hands.

**Test.** `test_a_stack_that_an_older_task_will_end_has_nobody_refused`.

**Cost.** None. The finder also saw an older task refused although its wait had an `asyncio.timeout` of its own. That wait could only have timed out, so we kept it.
