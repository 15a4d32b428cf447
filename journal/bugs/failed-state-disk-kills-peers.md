# failed-state-disk-kills-peers

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** The state folder's XFS shut down, and every peer of a region on a healthy disk died of SIGBUS.

**Cause.** The second mark was mapped.

**Fix.** [It no longer is](frozen-state-disk-revokes-peers.md).

**Test.** `test_frozen_state_disk_revokes_peers[failed]` in `tests/bugs/test_marks.py`. Its ext4 raises no signal, so it also checks that nothing on that disk is mapped.

**Cost.** As there.
