# upgraded-set-aside-file-lowers-epochs

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** Format 2 went back to a backup. After the upgrade the original was moved back beside the new marks, and accepted.

**Cause.** Every file of format 2 had restore number 0, and another pool's count says nothing. So the ranks tied.

**Fix.** A file that has no restore number, and a server's file that makes its mark in a new place, now takes a fresh one once it has passed. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_upgraded_set_aside_file_lowers_epochs` in `tests/bugs/test_returning_copies.py`.

**Cost.** A file from before an upgrade, put back after the upgraded one was used, needs a restore even if its folder comes with it.
