# peer-without-sysfs-hides-remount

State: fixed.

Suspected by a model that tested the marks, and shown by the model that fixed it.

**How it showed.** The first peer of a file had no `/sys`, and others that had joined it. After the last was killed and the disk mounted again, the file was taken as it was, though the disk might have dropped out.

**Cause.** The first peer stamped the [mounting](../closing.md) as unknown, and later ones left the stamp alone until the file was next closed.

**Fix.** A peer that can tell the mounting stamps it if it is unknown. The first peer cannot keep the earlier stamp instead: the disk may have been mounted again since the file was closed, and the others would be refused.

**Test.** `test_peer_without_sysfs_hides_remount`.

**Cost.** One sync, for that peer.
