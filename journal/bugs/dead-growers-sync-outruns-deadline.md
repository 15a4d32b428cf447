# dead-growers-sync-outruns-deadline

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A grower was killed in its last sync. The next caller finished the growth, so `lock("new", timeout=0.1)` took 4 s.

**Cause.** That of [growth-sync-stalls-catalogue](growth-sync-stalls-catalogue.md).

**Fix.** Whoever finishes a growth syncs only the table.

**Test.** `test_dead_growers_sync_outruns_deadline`, with a death on each side of the commit.
