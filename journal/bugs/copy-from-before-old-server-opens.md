# copy-from-before-old-server-opens

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A copy from before a server of format 2 took the file was written over it, and opened by path.

**Cause.** That server's mark counts entries, which are kept apart from the rank. A peer looked at the rank alone.

**Fix.** It now asks the same question of a server's mark as a server does.

**Test.** `test_copy_from_before_old_server_opens` in `tests/bugs/test_returning_copies.py`.

**Cost.** A file that format 2 restored by path, beside such a mark of its own pool, needs another restore.
