# snapshot-restore-ignores-second-mark

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** An administrator restored a region, a service used it, and the disk was rolled back. The service's second mark refused the file, but the service's restore then granted the same epochs again.

**Cause.** A restore took its floors from the notes and the first mark, which had all gone back.

**Fix.** It takes the highest of every mark's, and no mark is written with lower ones than were just read.

**Test.** `test_snapshot_restore_ignores_second_mark` in `tests/bugs/test_marks.py`.

**Cost.** None.
