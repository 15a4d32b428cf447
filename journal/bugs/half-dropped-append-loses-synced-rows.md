# half-dropped-append-loses-synced-rows

State: fixed.

**Who found it.** A model that tested the fixes of disks, in 10 of 488 emulated losses of power.

**How it showed.** By path, a dataset with `keep(bytes=...)` had a large append on the disk. A later append made the limit drop its first blocks. After a loss of power the restore took out the rest of it, as "not whole", and named that. On ext4 the test lost all of 240,000 synced rows, most of which the limit still kept.

**Cause.** A restore keeps an append without its start only if the heads say that the start was dropped. The erasure of those blocks reached the disk, as a hole does with the file system's journal, while the heads were only a dirty page.

**Fix.** If a drop ends inside an append of several blocks, the heads are synced with the new first row before the first block moves. Nothing is erased or overwritten beyond the first block, so this also holds if the dropper dies.

**Test.** `test_half_dropped_append_loses_synced_rows`.

**Cost.** By path on a disk, such a drop makes one sync of a page under the lock. A dataset at its limit that takes only large appends pays that for nearly each of them.

**Not chosen.** The restore could keep any append whose start is missing. But it could not tell a dropped start from one that never reached the disk, and would show half of a batch.
