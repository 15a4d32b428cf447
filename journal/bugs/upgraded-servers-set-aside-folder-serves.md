# upgraded-servers-set-aside-folder-serves

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A server's file of format 2 was upgraded. Its folder was set aside for a restored backup, and later put back. It was served, and epochs fell by 2^40.

**Cause.** The path's mark goes by the table's id, which only a migration by path stamped.

**Fix.** Every file now learns its table's id before it is judged. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_upgraded_servers_set_aside_folder_serves` in `tests/bugs/test_returning_copies.py`.

**Cost.** None.
