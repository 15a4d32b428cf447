# drifting-stream-stores-garbage

State: fixed, as far as a consumer can see it.

Found by a model that reviewed the release.

**How it showed.** A CSV file was loaded in chunks through a pyarrow `RecordBatchReader`. One chunk had an empty cell, so pandas made its integers floats. The append was confirmed, and 11 was stored as 4622382067542392832.
Other widths, units and scales, dictionaries, lists, and columns in another order went the same way.

**Cause.** Arrow's C stream carries one schema, and its arrays have no types. pyarrow exports a reader without checking its batches against what it declares.

**Fix.** Python no longer takes the C stream of a reader that has `read_next_batch()`. It takes each batch with that batch's own schema, through the check that a lone batch gets. So a batch is stored exactly when it would be by itself.
Every array, in all three languages, is also checked for all that the C interface shows: its counts of buffers and children, a dictionary, nulls with no bitmap, and values in a column of nulls.

Wrapping the reader in a pyarrow generator that compares schemas would have been shorter. It was not built: it ties the fix to one library, and refuses batches that differ only in nullability, which were stored rightly.

**What remains.** Floats for integers look the same in a C array. So they still pass from C and C++, and from Python if something else has already turned the reader into a C stream. The manual says so.

**Test.** `tests/arrow/test_drifting_streams.py`, and `DatasetValues.AnArrayThatIsNotLaidOutAsItsSchemaSaysIsRefused`.

**Cost.** One Python call and one comparison of schemas for each batch of such a reader. It was not measured.
