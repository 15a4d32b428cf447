# moved-serves-unrestored-backup

State: fixed.

Found by a model that followed others' leads.

**How it showed.** A server refused a backup and suggested `--moved`. With that it served the backup as it was, and granted epochs again.

**Cause.** A backup was stamped as a mere copy, for which `--moved` vouches.

**Fix.** A backup's stamp says that it was joined and names no file, which no other stamp does. That is refused whatever the options, so backups of format 2 are too, with no new flag. So is a copy of a half-restored file.

**Test.** `test_moved_serves_unrestored_backup` in `tests/bugs/test_old_copies.py`.

**Cost.** None.
