# race-refuses-for-a-waiter-that-left

State: fixed.

Found by a model that tried to break the last fixes of asyncio.

**How it showed.** A holder waited for the first of two tasks. One had tried for its lock, given up and gone on with other work. The other's append was refused as a deadlock. So was one of two appends under an `as_completed` that had a timeout.

**Cause.** The fix of [task-group-still-waits-for-own-lock](task-group-still-waits-for-own-lock.md) never took a task off its list of those that wait for the holder. We had seen that, and wrongly judged it harmless.

**Fix.** The note ends with the wait. Before a refusal, each other task's way to the holder is traced again, since a `shield` may have let go of it. A race with a timeout is left alone.

**Test.** `test_race_refuses_for_a_waiter_that_left` and `test_a_race_that_has_a_timeout_is_left_alone`.

**Cost.** A race of several is refused a quarter of a second later. One inside another race, or with a member that waits for room in the queue, may still hang.
