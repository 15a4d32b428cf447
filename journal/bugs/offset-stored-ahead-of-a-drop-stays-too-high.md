# offset-stored-ahead-of-a-drop-stays-too-high

State: open.

Found by a model that fixed the sources' offsets, by reading. It was shown later.

**How it shows.** A truncator stores a source's dropped offset, and is killed before it moves the head. Damage then takes all the source's rows. The restore keeps the offset and names the source, so those rows are not sent again.

**Cause.** The disk must have the offset before the drop, and nothing says afterwards that the drop happened.

**Why the restore cannot tell.** In run A the truncator is killed just after its sync, and the power goes before the rows have reached the disk. In run B the truncation returns, and the power goes before the rows or the head have. The disk is the same in both. After B the offset must stay, [which a tester showed](power-loss-rewinds-first-dropped-offset.md) when a rule for A was in force. So it stays after A.

**What would fix it.** A second word for each source, written and synced once the head has moved. That doubles the syncs of a drop, the first of which already cost two thirds of such a column's rate on a disk, and a full table has no room for the word. Nothing was built. The rows in question are those that somebody had already asked to drop, or that retention was about to.

**Test.** `test_offset_stored_ahead_of_a_drop_stays_too_high`, an expected failure.
