# old-copy-passes-without-mark

State: fixed.

Found by a model that followed others' leads.

**How it showed.** A folder was put back in place from a backup that had no marks, as the manual advises. The old file passed, by path and served.

**Cause.** A missing mark read as "nothing yet".

**Fix.** A file records where it made its mark, and is refused if it is missing there ([the rule](../latest-copy.md)).

**Test.** `test_old_copy_passes_without_mark` in `tests/bugs/test_old_copies.py`. It runs with no state folder. `FileIdentity.ADamagedMarkIsNamedAndAMissingOneIsMadeAgain` asserted the bug, and now expects the refusal and a restore.

**Cost.** Deleting a mark costs a restore, or one start with `--moved`.
