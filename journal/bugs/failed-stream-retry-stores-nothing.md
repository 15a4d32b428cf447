# failed-stream-retry-stores-nothing

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A `RecordBatchReader` whose source raised halfway was appended again. That succeeded, with no rows or only the later ones.

**Cause.** The fix of [retried-stream-commits-nothing](retried-stream-commits-nothing.md) noted a reader only once it had been read to its end.

**Fix.** A reader counts as left halfway from before its first batch until after its last. Its columns are checked before that, so one that was given to the wrong dataset can still be used.

**Test.** `test_failed_stream_retry_stores_nothing`.

**Cost.** A stream is asked for its schema twice.
