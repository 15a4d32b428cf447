# upgraded-dataset-reads-garbage-in-added-column

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** 0.4.0 added a column to a dataset and wrote 5,000 rows without it. After the upgrade and 10,000 more rows, `fablock cat` gave 5,437 wrong rows with status 0: other rows' values, and bytes of the reader's heap, in place of nulls. With a string column it died. `check` passed, since the stored bytes were sound.

**Cause.** This round's fix for added columns lets an array only count its nulls until it gets a value. It took "every row is null" to mean "has no buffers". Format 4 stored a block's nulls in full, so loading one gave an array that was all null and had buffers. The next block's nulls were then counted and given no room. No test had a block that 0.4.0 wrote with an added column and no value in it.

**Fix.** `Array::only_counts_nulls` asks whether the array is empty or unfilled, which is the state itself. The two other places that compare the nulls with the rows, in `encode_rows` and in `bulk.cpp`, only choose what to leave out, and are right for both kinds.

**Test.** `test_upgraded_dataset_reads_garbage_in_added_column`, on an archive that 0.4.0 wrote, for numbers, strings and booleans. All three fail without the fix. My first archive was a backup, and passed without it, most likely because the jump in row numbers after a restore starts a new batch.

**Cost.** None. No released version had the bug.
