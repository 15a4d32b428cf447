# growth-past-flipped-name-loses-row

State: fixed.

Found by a model that checked the operator's promises in the last check. The release has it too.

**How it showed.** One bit of a column's name flipped while a guard held it. `guard.grow` failed with `unavailable`, and the same guard's next append was confirmed. After a restore that row was only among the saved ones, and `check` failed.

**Cause.** The growth met the damage only after the domain had moved. The holder could then not read where its domain was. It marked its life as over, but the guard went on writing to the old extent until that life had really ended.

**Fix.** A growth that meets damage once it may have moved the domain unlocks, as one that runs out of time does.

**What was not done.** Checking the entry before the move would give a plain `corrupt`, but leaves the same hole for damage that comes during the copy.

**Test.** `test_growth_past_flipped_name_loses_row`, which fails without the fix.

**Cost.** None. It is the one change to the product since [the last check](../last-check.md) began, and no new tester has tried it.

**It came back once.** A fix for shortages of memory turned the growth's error into `unavailable` before the code that unlocks had looked at it. That also hid a timeout. This test caught it in the next run of the whole suite. A growth that runs out of memory after the move now unlocks too.
