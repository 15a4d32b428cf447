# reformatted-servers-set-aside-folder-serves

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A region was formatted through its server. Its folder was set aside for a restored backup, put back, and served.

**Cause.** The stamp kept the former table's id, so the file looked for another mark than its backup wrote.

**Fix.** Every file now learns its table's id before it is judged. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_reformatted_servers_set_aside_folder_serves` in `tests/bugs/test_returning_copies.py`.

**Cost.** None. A server that is killed before its first checkpoint after the format still has the former id at its next start.
