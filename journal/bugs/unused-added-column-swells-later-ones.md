# unused-added-column-swells-later-ones

State: fixed.

**Who found it.** A model that tried to break the fixes of retention.

**How it showed.** One program added a column of 3 KiB and wrote nothing. Another added an integer and used it. Its 144 KB of values left 1,568 of 9,000 rows under a
limit of 1 MiB.

**Cause.** A block had all the columns up to its last, and a null took its type's full width.

**Fix.** An added column's array only counts its nulls until it gets a value, and such a chunk is stored with no bytes. The rule is in `Array`, so the log, the
importer, batches and scans all have it. This needs [format 5](../format-5.md). The directory marks the chunk with all ones for its nulls, so a reader of format 4
that was open across the upgrade fails its checksum.

**Test.** `test_unused_added_column_swells_later_ones`, and `test_values_and_nulls_keep_their_rows_beside_blocks_that_lack_their_column` for four types.

**Cost.** A batch in which a few rows have a value still needs the full width in memory, and that much free room.

**What else was tried.** Marking the chunk by nulls that equal its rows was rejected, since format 4 already stores such chunks with their buffers.
