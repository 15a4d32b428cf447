# failed-allocation-hides-lost-row

State: fixed.

**Who found it.** A model that read the kernel's source. Another then showed it.

**How it showed.** ext4's map of free blocks was damaged, and the last peer appended a row and was killed. The write-back found no block, another program's sync took the error, and the kernel dropped the row's pages. The next peer went on with no notice. `warning_count` was still 0, and `msg_count` had gone from 1 to 9.

**Cause.** [The earlier fix](other-programs-sync-hides-failed-write-back.md) took the count of warnings to rise with every failed write-back. A failed delayed allocation is only a message, and by reading so is a failed conversion of an extent.

**Fix.** Peers vouch for both counts, in the two halves of the same word. A stamp of format 5 has no upper half, and is compared as before, so that an upgrade after a kill needs no restore.

**Test.** `test_failed_allocation_hides_lost_row`.

**Cost.** One more read of sysfs, twice a second. A harmless message, such as that of `mount -o remount`, now costs a restore if it comes between a last peer's kill and the next join.
