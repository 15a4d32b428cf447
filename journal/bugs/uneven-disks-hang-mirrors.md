# uneven-disks-hang-mirrors

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Two mirrors' disks filled while the leader's had room. The stripe committed nothing more, not even a truncation.

**Cause.** The leader admitted pages by its own disk alone.

**Fix.** It goes by the room that two mirrors have. See [Room on a server's disk](../room.md).

**Test.** `Strain.UnevenDisksHangMirrors` and `test_uneven_disks_hang_mirrors`.

**Cost.** 16 bytes in each answer of a follower that has under 4 GiB free.
