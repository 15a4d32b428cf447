# growth-sync-stalls-catalogue

State: fixed.

Found by a model that tried to break the fixes. The fix of [restore-misses-rows-of-lost-growth](restore-misses-rows-of-lost-growth.md) brought it in.

**How it showed.** By path, one peer kept rewriting 768 MB, and another grew a domain of 4 KiB. Creations and removals waited 6 to 7 s on a busy machine, and Ctrl-C in
`grow(timeout=0.1)` took 10 s.

**Cause.** A growth synced the whole file twice under the catalogue's lock. The sync before it took that lock did not help beside a live writer.

**Fix.** It syncs both extents and the table before its commit, and the table after it, with `msync`. The whole table is needed, or a deleted domain's entry could come
back over the new extent. The early sync is gone.

**Test.** `test_growth_sync_stalls_catalogue` stalls any sync that is as large as the busy domain. It used to stall the second sync of any size, which no fix could pass.
`Salvage.KeepsOrSavesEveryIntactRowWhicheverPagesAPowerLossLeaves` now lets each page go back to its own last sync. No real disk lost power.

**Cost.** The file system may still make a small sync wait for its journal.
