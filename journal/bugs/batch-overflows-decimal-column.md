# batch-overflows-decimal-column

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A batch from pyarrow's unsafe cast put 123456.78 into a `decimal128(4, 2)` column. DuckDB read it as 0.00.

**Cause.** Only plain values were checked against the precision.

**Fix.** The importer checks each decimal of a batch too, and names the value.

**Test.** `test_batch_overflows_decimal_column`.

**Cost.** One long division for each digit of each decimal in a batch. It was not timed.
