# guarded-appenders-keep-steward-out

State: fixed.

Found by a model that tested the fixes. It came with the second fix of [an append's lost turn](append-resent-to-steward-loses-its-turn.md).

**How it showed.** 24 workers with guards made 750 appends a second through a server, down from 3,900. Submitters beside four such workers fell from over 2,100 rows a second to about 100.

**Cause.** Appends queued at once, and counted on a serving holder to clear the queue for the steward. None does if the rows are bound to a guard or too large to offer, or if every lease is long.

**Fix.** Through servers such appends have their two patient turns again. Others still queue at once. The workers now make 5,500 a second, and the submitters over 3,600 after their first second.

**What failed.** A long lease is learnt at a visit. When that visit used up one of the two turns, the steward did not return.

**Cost.** Those two appends can lose their turn.

**Tests.** `LateSteward.GuardedAppendersKeepStewardOut`, `LateSteward.AppendersOfLargeRowsKeepStewardOut` and `LateSteward.AppendersWithLongLeasesKeepStewardOut`.
