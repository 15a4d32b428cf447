# add-column-moves-handles-tuples

State: fixed.

**Who found it.** A model that tried to break the fixes of retention.

**How it showed.** A handle that was opened with no schema gave tuples in the order of its `schema`. After its own `add_column` the same tuples went to other columns.

**Cause.** The fix of [tuple-goes-to-anothers-added-column](tuple-goes-to-anothers-added-column.md) guessed that every program means the order of its own calls. No
release had this bug.

**Fix.** That order is used only if the handle was opened with a schema, and named its columns in the dataset's order. Any other tuple with two readings is refused, with
both columns' names.

**Test.** `test_add_column_moves_handles_tuples`.

**Cost.** Such programs must give their values by name, or open the dataset with its whole schema.
