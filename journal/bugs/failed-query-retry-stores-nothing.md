# failed-query-retry-stores-nothing

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** The append of a DuckDB relation over a reader was refused for a null. Given again, it succeeded with 0 rows of 6.

**Cause.** The fix of [failed-stream-retry-stores-nothing](failed-stream-retry-stores-nothing.md) marked only iterators.

**Fix.** It marks every source that is not known to hold its rows.

**Test.** `test_failed_query_retry_stores_nothing`.

**Cost.** A relation over a table must also be made anew after such a failure, as the manual already said.
