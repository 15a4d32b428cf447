# filled-mirrors-set-aside-folders-serve

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** Three mirrors' folders were set aside for a backup, and put back. The two that had been filled served, and refilled the third.

**Cause.** A filled mirror's file was made with no table id, and so had no mark for its path.

**Fix.** Every file now learns its table's id before it is judged. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_filled_mirrors_set_aside_folders_serve` in `tests/bugs/test_returning_copies.py`.

**Cost.** Eight bytes in the answer to `status`.
