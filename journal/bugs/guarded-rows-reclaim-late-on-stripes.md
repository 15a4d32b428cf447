# guarded-rows-reclaim-late-on-stripes

State: partly fixed. It is in time up to a round trip of about 3 ms. On a crowded machine its case passed once and failed once.

Found by a model that tested the core under faults.

**How it showed.** A leader was the steward of eight stripes, and submitted rows to them under its guard. After its death the next leader waited for 650 ms, at a round trip of 2 ms. The simulator gives 620 ms, and under 250 if the rows are independent.

**Cause.** `OfficeDrain::press_all()` revokes, takes, redoes and closes one office after another, at about 30 round trips each.

**Fix.** Through servers it presses the offices side by side, each on a task. What counts as final has not changed: the caller reads every mailbox again afterwards.

**Cost.** While it waits for several offices, each look starts a task for each.

A long search met what looks like the same cause, with three stripes and 310 ms. That run was not replayed on the fix.

**What is left.** The number of stripes hardly matters now. The next leader revokes the dead steward and stands in, which with the repair comes to some 50 round trips. These are simulated milliseconds.

| Round trip | 0.1 | 1 | 2 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|---|---|
| Guarded rows, one stripe | 16 | 80 | 152 | 190 | 193 | 284 | 482 |
| Guarded rows, eight stripes | 16 | 83 | 158 | 224 | 299 | 356 | 549 |
| Independent rows, eight stripes | 10 | 52 | 99 | 137 | 105 | 195 | 215 |

That slow round trips explain the 840 ms of the crowded machine is inferred. The simulator has no shortage of cores.

Two runs of the search were late too, each [after a second death](reclaim-late-behind-second-death.md). That fix also took away the wait of 50 ms for a dead steward's farewell. With it, eight stripes took 71, 148, 220, 318, 406, 465 and 647 ms.

**Tests.** `LateSteward.GuardedRowsReclaimLateOnStripes`. `LateSteward.GuardedRowsReclaimLateOverSlowRoundTrips` is an expected failure.
