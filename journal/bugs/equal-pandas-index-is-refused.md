# equal-pandas-index-is-refused

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** `frame.set_index("id", drop=False).convert_dtypes()` was refused because "their values differ", though they were equal.

**Cause.** The fix of [pandas-index-named-as-column-vanishes](pandas-index-named-as-column-vanishes.md) used `Index.equals`, which is false between `int64` and `Int64`.

**Fix.** Where the types differ, the places of the nulls are compared, and then the other values, as Python objects.

**Test.** `test_equal_pandas_index_is_refused`.

**Cost.** Such a frame's two columns become lists for a moment.

**What stays refused.** A pyarrow table from a frame with a named, evenly spaced index is refused even after `select()`. That index was never a column, so the selection can be the very same table as one whose index would be lost. The changelog now has the step for it.
