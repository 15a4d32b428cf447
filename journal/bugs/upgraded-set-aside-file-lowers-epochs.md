# upgraded-set-aside-file-lowers-epochs

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** Format 2 went back to a backup. After the upgrade the original was moved back beside the new marks, and accepted.

**Cause.** Every file of format 2 had restore number 0, and another pool's count says nothing. So the ranks tied.

**Fix.** Among files with no number, the one that has written a mark of format 3 here is the latest. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_upgraded_set_aside_file_lowers_epochs` in `tests/bugs/test_returning_copies.py`.

**Cost.** A backup that format 2 restores after the upgrade needs another restore.
