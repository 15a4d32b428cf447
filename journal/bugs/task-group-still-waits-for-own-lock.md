# task-group-still-waits-for-own-lock

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A holder hung on its own append under a `TaskGroup`, `as_completed`, or a later `await` of the task.

**Cause.** The check ran once, as the wait began, when the holder was not yet awaiting it.

**Fix.** See [asyncio-callers.md](../asyncio-callers.md#what-a-tester-then-broke), and for `as_completed` [fences.md](../fences.md#waiting-for-the-first-of-several).

**Test.** `test_a_wait_that_its_holder_awaits_is_refused`, `test_as_completed_waits_for_own_lock` and `test_a_race_is_refused_only_if_all_of_it_waits_for_the_holder`.

**Cost.** A timer for each wait, while its thread has a pin.
