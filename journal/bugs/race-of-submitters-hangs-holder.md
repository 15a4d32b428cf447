# race-of-submitters-hangs-holder

State: partly fixed.

Found by a model that tested the last fixes. The fix of [race-refuses-for-a-waiter-that-left](race-refuses-for-a-waiter-that-left.md) had brought it back from the release.

**How it showed.** Inside `aio.lock` of a column, a task awaited the first of two that each waited for room to submit to it. Neither was refused, and the holder hung with its lock.

**Cause.** A race now counts a member as stuck only while that member is inside a marked wait, and the wait for room had no mark.

**Fix.** It has one.

**What is left.** A race inside a race is not followed, since the inner one may end in a way that the outer cannot see. It was refused before that fix, and hangs as in the release. A false refusal was the worse bug.

**Tests.** `test_race_of_submitters_hangs_holder`, which its finder saw fail without the fix, and the expected failure `test_race_inside_a_race_hangs_holder`.

**Cost.** None.
