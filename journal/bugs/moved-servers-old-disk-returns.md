# moved-servers-old-disk-returns

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A server was moved to a new disk at the same path, with `--moved`. Later the old disk was back, and was served without the rows.

**Cause.** Both files had one restore number, and the path's mark had no count.

**Fix.** A server now keeps its count in the path's mark too. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_moved_servers_old_disk_returns` in `tests/bugs/test_returning_copies.py`.

**Cost.** One more small write with each flush of the log. After a trial with a copy at the same path, the original needs a restore.
