# full-btrfs-kills-idle-peers

State: fixed.

Found by a model that tried the limits which the manual admits.

**How it showed.** Another program filled a btrfs, and an idle peer died of SIGBUS.

**Cause.** After each write-back a page needs new room before it can be written again, and the peer had asked only once.

**Fix.** The process gives the mapping up, and its calls fail: see [faults-in-a-mapping.md](../faults-in-a-mapping.md).

**Test.** `test_full_btrfs_kills_idle_peers`.

**Cost.** The peer loses its locks, and [joins again](full-btrfs-ends-table.md) when there is room.
