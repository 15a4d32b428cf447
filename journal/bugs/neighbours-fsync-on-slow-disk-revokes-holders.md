# neighbours-fsync-on-slow-disk-revokes-holders

State: open.

**Who found it.** A model that tested the fixes of disks and restores. It first saw it beside removals, as `removal-on-slow-disk-revokes-bystanders`.

**How it showed.** By path, on an ext4 disk that answered within 0.3 s, another program synced a file of its own. Three holders with the default lease were revoked 12 to 19 times in 25 s. [Removals now sync too](power-loss-gives-new-domain-deleted-bytes.md), and caused 9 to 14 revocations where they had caused at most one. That fix stays, since the old bug gave one domain another's bytes.

**Cause.** Kernel stacks show the heartbeat's thread waiting for the journal's commit in `pread` and `pwrite`, which update a file's times. That is most likely the first mark. It also waits at its next store to a page that has been written back.

**A fix to try.** Nothing was built, for lack of time. Keep the mark's reads and writes off that thread. The wait at a store would remain whenever the kernel writes the heartbeats' page back.

**Test.** `test_neighbours_fsync_on_slow_disk_revokes_holders`, an expected failure.
