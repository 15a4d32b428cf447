# restore-loses-rows-across-gap

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** In a column that had been through a restore, a damaged head cost the rows from before that restore, and one flipped bit in the
origin could cost all.

**Cause.** One search walked back from the tail and stopped at the gap. The other looked for a row exactly at the head, where a gap may start.

**Fix.** One search lists every intact row with its position, and the head and the tail are read off that list. A mended origin stands if the first
row is where it says, and otherwise the rows give the origin. See [the note on restores that are cut short](../restore-again.md).

**Test.** `Salvage.RestoreLosesRowsAcrossGap`, for the head, the origin, the record, and all three lines at once.
