# pandas-index-named-as-column-vanishes

State: fixed.

Found by a model that tested Python, Arrow and retention.

**How it showed.** `groupby("user").agg({"user": "count"})` has an index and a column of one name. The append succeeded, and the index's values were stored nowhere.

**Cause.** pyarrow exports such an index under the name of an unnamed one, which is left out. We had allowed that for `set_index(drop=False)`, where nothing is lost.

**Fix.** A frame is refused if the two differ. A table that the program has already made with pyarrow has no such name left, and is taken as it is.

**Test.** `test_pandas_index_named_as_column_vanishes`. One line of `test_pandas_index_is_stored_as_nulls` had required the bug, and now has the harmless form.

**Cost.** One comparison of that column. A program that relied on the column winning must call `reset_index(drop=True)`.

**The attempt to break it.** None of 39 sound frames was refused.
