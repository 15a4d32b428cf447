# moved-file-misses-its-mark-after-power-loss

State: fixed.

Found by a model that tested the fixes of old copies.

**How it showed.** A file was moved to another folder, used and closed, and the power failed at once. It was refused because its mark was missing: each time on XFS, and sometimes on ext4.

**Cause.** Peers never synced a mark, since no file of theirs was used after a power loss. [A closed one](../closing.md) now is.

**Fix.** A mark in a new place is synced before the file speaks of it.

**Test.** `test_moved_file_misses_its_mark_after_power_loss`. Without the fix it fails only when ext4's log has not taken the mark along.

**Cost.** Two syncs at the first use in a new place.
