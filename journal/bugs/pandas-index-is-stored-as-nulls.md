# pandas-index-is-stored-as-nulls

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A frame's evenly spaced index was stored as nulls if another program had added its column, and left out in silence if it named none.

**Cause.** pandas exports such an index only as metadata, and its name was looked for only among the columns that the handle knew.

**Fix.** Python turns every named `RangeIndex` into a column. The importer refuses any batch whose metadata names an index that has no values, whatever the dataset's
columns are.

**Test.** `test_pandas_index_is_stored_as_nulls`, in tests/arrow.

**Cost.** A frame or table whose evenly spaced index has a name that is no column is now refused, as one with any other index was.
