# polars-misreads-narrow-decimals

State: not a bug of fablock's.

Found by a model that tested Python, Arrow and retention.

**How it showed.** `polars.DataFrame(snapshot)` gave garbage for a `decimal64` column.

**Cause.** Polars 1.44 reads 16 bytes for each value of any decimal stream. The finder showed the same with a stream of pyarrow's own, and pyarrow, DuckDB and pandas read ours rightly.

**What was done.** The page on datasets says so. Exporting wider values would change the type for every sound reader, and a stream cannot tell who reads it.
