# guarded-rows-reclaim-late-on-stripes

State: fixed in the simulator. On a crowded machine its case passed once and failed once.

Found by a model that tested the core under faults.

**How it showed.** A leader was the steward of eight stripes, and submitted rows to them under its guard. After its death the next leader waited for 650 ms, at a round trip of 2 ms. The simulator gives 620 ms, and under 250 if the rows are independent.

**Cause.** `OfficeDrain::press_all()` revokes, takes, redoes and closes one office after another, at about 30 round trips each.

**Fix.** Through servers it presses the offices side by side, each on a task. What counts as final has not changed: the caller reads every mailbox again afterwards.

**Cost.** While it waits for several offices, each look starts a task for each.

A long search met what looks like the same cause, with three stripes and 310 ms. That run was not replayed on the fix.

**Test.** `LateSteward.GuardedRowsReclaimLateOnStripes`.
