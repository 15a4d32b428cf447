# growth-sync-stalls-catalogue

State: open.

Found by a model that tried to break the fixes. The fix of [restore-misses-rows-of-lost-growth](restore-misses-rows-of-lost-growth.md) brought it in.

**How it showed.** By path, one peer kept rewriting 768 MB, and another grew a domain of 4 KiB. Creations and removals waited 6 to 7 s on a busy machine, and Ctrl-C in `grow(timeout=0.1)` took 10 s. In the release they did not wait.

**Cause.** A growth syncs the whole file twice under the catalogue's lock. The sync before it takes that lock does not help beside a live writer.

**Not fixed yet.** The syncs stay, since without them a power loss loses rows. They should cover only the table's pages and the two extents, as `msync` of those ranges would. That needs a test on a real disk which drops what was not synced.

**Test.** `test_growth_sync_stalls_catalogue`, an expected failure. It stalls every kind of `fdatasync`, so it will need the new call too.
