# snapshot-before-replacement-lowers-epochs

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A disk was rolled back to before `init --force`, or to before a return to a backup. The old file passed, though the state folder had not gone back.

**Cause.** The new file had a second mark of its own, and the old file's was never raised.

**Fix.** [The path's mark](set-aside-folder-lowers-epochs.md) covers the backup. A format makes another table, so it also raises that mark of the table that it replaces.

**Test.** `test_snapshot_before_replacement_lowers_epochs` in `tests/bugs/test_marks.py`.

**Cost.** One more write in a forced format.
