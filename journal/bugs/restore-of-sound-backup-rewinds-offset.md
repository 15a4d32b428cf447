# restore-of-sound-backup-rewinds-offset

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** An empty batch took an offset to 700, and the log was packed. A restore of a sound backup took it back to 100, or refused the backup for a loss that had not happened.

**Cause.** A packing with no rows writes no block, so only the record had that stamp. The restore took any record whose stamp it could not find for that of a lost row.

**Fix.** An offset goes back only across rows that the restore has itself found lost. [The rule for offsets](../offsets-after-a-restore.md) has the design.

**Test.** `SourceLoss.RestoreOfSoundBackupRewindsOffset`.

**Cost.** By path, a packing that writes no block syncs the table of sources.
