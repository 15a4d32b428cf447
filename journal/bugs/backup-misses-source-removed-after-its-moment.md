# backup-misses-source-removed-after-its-moment

State: fixed.

Found by a model that followed other testers' leads.

**How it showed.** A backup had a file's rows, but neither its source nor the note that the worker wrote before it removed the source.

**Cause.** A column with many new rows is copied after the pause. The copier checked that its lines had not changed, but a removal changes only the annex.

**Fix.** Making or removing a source leaves the grant's epoch in its record. A copy whose table has a later epoch than the backup's moment is made again. Copying the annex in the pause would not have covered a steward's columns, which are not locked.

**Test.** `BackupsPause.BackupMissesSourceRemovedAfterItsMoment`.

**Cost.** Making or removing a source can cost a backup another round, as a truncation does.
