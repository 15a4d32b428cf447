# restore-empties-partner-of-truncated-column

State: fixed. It came with a fix, and was never released.

Found by a model that tried to break the fixes of disks, restores and readers.

**How it showed.** A full queue was truncated, and the power went on a real ext4. The restore took 17,460 of 17,477 synced rows out of the column with which the queue had shared them.

**Cause.** The fix of [power-loss-halves-row-for-two-columns](power-loss-halves-row-for-two-columns.md) took damage for a possible drop only at the very head. The punched holes had reached the disk, and the head's own page had not.

**Fix.** All damage now leaves the other parts in place, and names their column. Half a row that is named is the lesser harm.

**Test.** `UnwrittenPages.RestoreEmptiesPartnerOfTruncatedColumn`.

**Cost.** The other bug is open again in part.
