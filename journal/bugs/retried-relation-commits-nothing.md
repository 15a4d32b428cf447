# retried-relation-commits-nothing

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A DuckDB query over a CSV reader timed out in `append`, with an error marked transient. The retry succeeded and stored none of its rows.

**Cause.** The fix of [retried-stream-commits-nothing](retried-stream-commits-nothing.md) took anything with a length for a table. A relation has one.

**Fix.** Only sized types of libraries that are known to hold their rows may be given again. Anything else counts as used up, which is the safe guess.

**Test.** `test_retried_stream_commits_nothing[Relation]`.

**Cost.** A timeout is no longer transient for a query over a stored table either.
