# named-index-vanishes-through-pyarrow

State: fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** A frame whose column and index had one name but other values was refused. `pa.table(frame)` was stored, without the index.

**Cause.** pyarrow exports such an index as `__index_level_0__`, or only as a range in its metadata. The first passed for an index with no name, and the second for a copy of the column.

**Fix.** The Python module finds the index in the metadata of a pyarrow table or batch, and compares it with the column.

A reader's batches are compared with their own parts of a range, and the append is refused at the end if the lengths agree too. At first each batch was taken for a whole table. That missed a table in several batches, and refused two joined tables of one length.

**What is not compared.** A table that has been cut or filtered no longer has an evenly spaced index: pyarrow kept only the range, which does not say which numbers belong to the rows that are left, and its own `to_pandas()` drops it too. Rows that come through C, C++ or another library are not compared either.

**Also weighed.** To refuse a cut table whose column has values outside the range. Joined tables and a reader of several files all carry the first part's metadata, so that would refuse sound rows.

**Tests.** `test_named_index_vanishes_through_pyarrow`, `test_evenly_spaced_index_vanishes_from_part_of_a_table` and `test_an_evenly_spaced_index_counts_only_where_pyarrow_would_restore_it`.

**Cost.** Each such append parses the metadata. A table that was sorted after its export is refused if its index was an evenly spaced copy of the column.
