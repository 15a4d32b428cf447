# full-btrfs-gives-bad-region

State: fixed.

Found by a model that tested the fix of [full-btrfs-ends-table](full-btrfs-ends-table.md).

**How it showed.** The table came back once there was room, but calls that were under way as the disk filled had been given `bad_region`, at which a program gives up.

**Cause.** A load, or a reading of the revocations, still reported a lost mapping as the end of the table.

**Fix.** Once a peer has joined through a mapping, its loss is `revoked`. The keeper maps the file again before each life and each revocation of its own, and only a refusal there is lasting.

**Test.** `test_full_btrfs_gives_bad_region`. Without the fix it fails only if a call is the first to meet the loss.

**Cost.** None.
