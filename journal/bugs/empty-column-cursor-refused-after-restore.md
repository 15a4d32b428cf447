# empty-column-cursor-refused-after-restore

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A consumer saved the end of a column that had no row yet. After a restore that lost nothing, every read from there failed with
`truncated`.

**Cause.** The origin had moved past the cursor, which then looked like a deleted column's.

**Fix.** A restore never moves an origin. A domain with no rows stays as it is, and crosses the gap when its first row is tried. The cursor is now the
near side of an ordinary gap. See [the note on restores that are cut short](../restore-again.md).

**Test.** `Salvage.EmptyColumnCursorRefusedAfterRestore`, which also checks that no lost position comes again.
