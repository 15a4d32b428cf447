# restore-follows-taken-rows-link

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Root's restore followed another user's link and added rows to an unrelated file. In a sticky folder, another user's file got the rows of a private region.

**Cause.** `REGION.taken-rows.jsonl` was opened whatever it was.

**Fix.** `FileAccess::open_companion` opens every file whose name is made from a region's: rows, losses, marks and notes. It creates with `O_EXCL`. What is there already must be a regular file, no link, and belong to a user who may write the region.
Three ordinary cases would have been refused by the plain rule. A folder that was copied with `cp -l` has two names for each file, so as many as the region has are allowed. A container's user may be in the file's group by no list that this machine has, so the companion's own group counts.
A backup of root's may be restored beside its owner's note, so the folder's owner is believed, though never written to.

**Test.** `test_restore_follows_taken_rows_link` in `tests/bugs/test_strangers_files.py`.

**Cost.** The restore stops, and asks for `--save-to`.
