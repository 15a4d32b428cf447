# emptied-column-says-out-of-range

State: fixed.

Found by a model that tested restores.

**How it showed.** A region went back to a backup in which a column had no row. A reader whose rows were lost got `out_of_range`, and not `truncated`.

**Cause.** Such a column crosses the restore's gap only with its first row, so until then the reader's position was past its tail.

**Fix.** A position that the first row will pass over is called lost already.

**Test.** `test_emptied_column_says_out_of_range` in `tests/bugs/test_dataset_rows.py`.

**Cost.** One read of the root, on the way to an error.
