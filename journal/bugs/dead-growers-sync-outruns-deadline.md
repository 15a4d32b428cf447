# dead-growers-sync-outruns-deadline

State: open.

Found by a model that tried to break the fixes. It has the cause of [growth-sync-stalls-catalogue](growth-sync-stalls-catalogue.md).

**How it showed.** A grower was killed in its last sync. The next caller finished the growth, with a sync of the whole file, so `lock("new", timeout=0.1)` took 4 s.

**Test.** `test_dead_growers_sync_outruns_deadline`, an expected failure.
