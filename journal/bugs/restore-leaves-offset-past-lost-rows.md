# restore-leaves-offset-past-lost-rows

State: fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** A source's first ten batches were dropped, and a loss of power took eight of the next ten. The restore left the offset at the lost ones.

**Cause.** A source's record had one offset, which each packing overwrote. With no row left, the restore had nothing to go back to.

**Fix.** Each slot now also has the offset of its last dropped row. [The rule for offsets](../offsets-after-a-restore.md) has the design.

**Test.** `SourceLoss.RestoreLeavesOffsetPastLostRows`, `SourceLoss.AColumnGoesBackToItsLastDroppedRow` and `SourceLoss.AnyLostBlockLeavesEachSourceAtItsLastRow`.

**Cost.** A source takes 184 bytes instead of 168, so a small annex has room for up to a seventh fewer. A dataset's drop reads the stamps of the blocks that it drops.

**What is left.** The release did not store that offset. A source whose rows it dropped behaves as before, until its next drop, or a restore that finds none of its rows.
