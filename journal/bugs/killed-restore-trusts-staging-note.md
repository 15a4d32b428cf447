# killed-restore-trusts-staging-note

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A restore in the backups' folder was killed and run again. The note there then counted, so a later restore asked for no `--above`, and epochs were granted twice.

**Cause.** Only a restore's last step wrote down that the file had been a copy, and its first step made the file look like an original.

**Fix.** The mark says so before the first step. It has a new restore number at once, since it may replace a missing mark that had another file refused.

**Test.** `test_killed_restore_trusts_staging_note` in `tests/bugs/test_marks.py`. It kills the restore at each of its first six syncs.

**Cost.** One more sync of a mark, in the first restore under a name.

**What is left.** The flag is in the mark. If somebody deletes that and leaves the note, the note counts.
