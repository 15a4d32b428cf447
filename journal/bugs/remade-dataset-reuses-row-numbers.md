# remade-dataset-reuses-row-numbers

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A dataset was made after a backup and consumed. The region went back to the backup, and the program made the dataset again. The consumer's cursor of 10 was accepted, so it skipped ten new rows, and its `drop_before` erased them unread.

**Cause.** Numbers jumped only where a dataset's own log had crossed a restore's gap. A new dataset's log starts beyond the gap, and so began at 0.

**Fix.** Rows start at the domain's origin. See [row-numbers.md](../row-numbers.md).

**Test.** `test_remade_dataset_reuses_row_numbers` in `tests/bugs/test_dataset_rows.py`.

**Cost.** As for [remade-dataset-skips-rows](remade-dataset-skips-rows.md).
