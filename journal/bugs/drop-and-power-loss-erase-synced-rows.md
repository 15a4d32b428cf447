# drop-and-power-loss-erase-synced-rows

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** By path on ext4, a dataset had 5,000 synced rows. After `drop_before(10)` and a loss of power, 4,980 of the others were gone.

**Cause.** The drop packs the log and erases it. The hole reached the disk with the file system's journal, while the new block was only a dirty page.

**Fix.** Before a log is erased, the dataset's extent and then its record and head line are synced.

**Test.** `test_drop_and_power_loss_erase_synced_rows`.

**Cost.** By path on a disk, such a drop waits for that dataset's dirty pages while it has the lock. A limit of bytes does so only if it is smaller than a lap of the
log.
See [drop-syncs-whole-dataset-under-lock](drop-syncs-whole-dataset-under-lock.md) for the times.

**What else was tried.** Syncing only the block that the drop has packed is not enough. The free part of the log also has rows that earlier packings took.
