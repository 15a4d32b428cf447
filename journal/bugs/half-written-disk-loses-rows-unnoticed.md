# half-written-disk-loses-rows-unnoticed

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** With no `/sys`, the last peer was killed, and the disk dropped out when it had taken the counts but not the rows. After a new mount, the next peer was granted a used epoch.

**Cause.** The mounting of a disk was known only through sysfs, and an unknown mounting passed for the same one.

**Fix.** The stamp also has ext4's own count of mounts, which any user can read from Linux 6.18 on. It decides where sysfs cannot. With `/sys`, btrfs is now told as ext4 and XFS are. [Refused writes](../refused-writes.md) has the options.

**Test.** `test_half_written_disk_loses_rows_unnoticed`. It also shows that a kill and a clean unmount still need no restore.

**Cost.** A few `ioctl` calls at a join, and one word of the stamp that was unused.

**What is left.** With no `/sys`, it still passes on other file systems, on older kernels, and if `e2fsck` has reset the count to what was stamped. On an overlay it passes with `/sys` too. `test_half_written_disk_loses_rows_unnoticed[reset]` is the expected failure.
