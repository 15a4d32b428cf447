# restore-restarts-source-beside-its-rows

State: fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** By path, a new source's 100 rows reached the disk and its record did not. It started from 0, and doubled them.

**Cause.** Nothing synced a new source.

**Fix.** An opening syncs the table and the annex's label before it returns, unless the record already has an offset.

**Test.** `test_restore_restarts_source_beside_its_rows`, on ext4.

**Cost.** By path on a disk, such an opening waits for one `msync` while it holds the lock.

**What the fix would have broken.** An annex can now be on the disk while its column's creation is not. The next column with that index and generation would have taken its sources at a later restore. So a restore erases every annex that has no domain, as `SourceLoss.ANewColumnDoesNotInheritTheSourcesOfALostOne` shows.
