# full-btrfs-ends-table

State: fixed.

Found by the model that fixed [full-btrfs-kills-idle-peers](full-btrfs-kills-idle-peers.md), which left it.

**How it showed.** A btrfs was full for a moment. Every table on it gave `bad_region` from then on, even once there was room.

**Cause.** A mapping that faults is given up for good, and a peer had one pool for all its lives.

**Fix.** The keeper opens the file again, as a pool of its own, revokes the old life through that, and joins. Until there is room the calls give `no_space`. We had only thought of mapping the file again in the same place,
which is unsafe while a thread may still act on the zeros. Elsewhere it is just another opener, and meets every check of one. It must also be the same file and pool, with a count no lower than the old one last saw, so `cp` over the file still ends the table.

Making the file `nodatacow` was the other option. It would have cost btrfs's checksums, which are the only ones that plain bytes have, and a snapshot undoes it.

**Test.** `test_full_btrfs_ends_table`, on both back ends.

**Cost.** The first mapping's address space stays taken until the table is closed. A reader with no seat has no keeper, and must be opened again.
