# race-of-submitters-hangs-holder

State: fixed.

Found by a model that tested the last fixes. The fix of [race-refuses-for-a-waiter-that-left](race-refuses-for-a-waiter-that-left.md) had brought it back from the release.

**How it showed.** Inside `aio.lock` of a column, a task awaited the first of two that each waited for room to submit to it. Neither was refused, and the holder hung with its lock.

**Cause.** A race now counts a member as stuck only while that member is inside a marked wait, and the wait for room had no mark.

**Fix.** It has one.

A race inside a race was at first not followed. Each wait now notes its whole way to the holder. A race is stuck if each of its members is such a wait, or a race that is stuck.

**Tests.** `test_race_of_submitters_hangs_holder`, which its finder saw fail without the fix, `test_race_inside_a_race_hangs_holder` and `test_an_inner_race_that_can_end_has_nobody_refused`.

**Cost.** None.
