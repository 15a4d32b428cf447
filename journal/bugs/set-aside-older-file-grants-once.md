# set-aside-older-file-grants-once

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A file of format 2 was put back after a restore at its path. The first peer migrated it and was granted epoch 1. Only the second was refused.

**Cause.** The migration stamped the table's id after its life had been admitted.

**Fix.** Every file now learns its table's id before it is judged. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_set_aside_older_file_grants_once` in `tests/bugs/test_returning_copies.py`.

**Cost.** None.
