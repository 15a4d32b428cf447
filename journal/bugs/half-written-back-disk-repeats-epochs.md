# half-written-back-disk-repeats-epochs

State: fixed.

Found by a model that fixed its sibling.

**How it showed.** The last peer of a file on a disk was killed. The disk dropped out when it had taken the page of counts and no other, and was mounted again. The next peer was granted a used epoch.

**Cause.** The boot id was the same, and every mark agreed with that one page. Nothing said that the kernel's cache had gone.

**Fix.** The stamp has the mounting of the disk too, and a file that was not closed is refused under another. [Closing a file](../closing.md) has the design. Mount ids had been rejected, since each container has its own. The number of the file system's folder in sysfs is one for all of them.

**Test.** `test_half_written_back_disk_repeats_epochs[killed]`.

**Cost.** A disk that is unmounted cleanly after the last peer was killed needs a restore too, as after a restart. Nothing that a peer may read tells the two apart.

**What is left.** Only ext4 and XFS have such a folder, and only ext4 was tried. Elsewhere, and with no `/sys`, the marks are all, as before.
