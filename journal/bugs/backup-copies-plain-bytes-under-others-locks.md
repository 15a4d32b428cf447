# backup-copies-plain-bytes-under-others-locks

State: partly fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** By path, one domain had 1 GiB of plain bytes. During a backup, the lock of an unrelated, empty domain waited 1.4 to 1.7 s if the large one was locked often. An unrelated append waited 2.1 to 2.4 s if a leader held it.

**Cause.** Domains with no rows were released in the order of their indices, so an empty one waited for the copy of an earlier, large one. A long holder's bytes are copied and compared while every other lock is held.

**Fix.** Domains are released in the order of their plain bytes, the fewest first.

**Test.** `BackupsPause.BackupCopiesPlainBytesUnderOthersLocks`. `BackupsPause.BackupCopiesALongHoldersBytesUnderOthersLocks` is the expected failure.

**Cost.** None.

**What failed.** The first tests judged the wait in the simulator, which charges almost no time for a long copy. These ask for the other lock at the first read of the bytes.

**What is left.** A holder's plain writes change no version, so only a comparison of all its bytes, during the pause, shows that they belong to the backup's moment. Copying them ahead would halve the wait, and has not been built.
