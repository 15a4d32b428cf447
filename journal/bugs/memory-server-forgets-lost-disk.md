# memory-server-forgets-lost-disk

State: fixed.

Found by a model that tested the servers.

**How it showed.** The disk of a server with `--memory` dropped out and was mounted again. The server went on without acknowledged rows.

**Cause.** An unchanged boot id was taken for proof that the kernel still had the log. The mark was on the same disk, and went back with it.

**Fix.** The second mark, in the state folder, hears of every flush ([the rule](../latest-copy.md)). The systemd unit has a state folder of its own for that.

**Test.** `test_memory_server_forgets_lost_disk` in `tests/bugs/test_failing_disks.py`.

**Cost.** One more unsynced write for each flush.

**What is left.** With no state folder on another disk, nothing shows it.
