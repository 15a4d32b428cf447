# oversized-row-says-full

State: fixed.

Found by a model that tried bug reports on other systems against this one.

**How it showed.** A row larger than its whole column was refused with `column_full`. A writer that truncates and tries again dropped every row, and never ended.

**Cause.** The row was compared only with the free space.

**Fix.** It fails with `invalid_argument`, and the message gives both sizes. The same goes for rows that are submitted together, a transaction's rows, and a dataset's batch. A batch's packed size is known only as it is written, so one whose bare values would just fit can still be told `column_full` once, before the dataset is empty.

**Test.** `Refusals.OversizedRowSaysFull`. Several older tests had made a column full with one such row, and now use a row that fits an empty one.

**Cost.** A program that grows a column on `column_full` must also grow it for a row that is larger than the column.
