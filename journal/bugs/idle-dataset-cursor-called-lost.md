# idle-dataset-cursor-called-lost

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A region was restored twice, and a dataset got no row in between. A consumer that had saved its `stop` after the first was told for ever that the row was lost.

**Cause.** A start was accepted only beside a stored row, or at the present end. The end after the first restore was neither any more.

**Fix.** Every multiple of 2^39 is accepted as a start. See [row-numbers.md](../row-numbers.md).

**Test.** `test_idle_dataset_cursor_called_lost` in `tests/bugs/test_dataset_rows.py`.

**Cost.** None.
