# named-index-vanishes-through-pyarrow

State: partly fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** A frame whose column and index had one name but other values was refused. `pa.table(frame)` was stored, without the index.

**Cause.** pyarrow exports such an index as `__index_level_0__`, or only as a range in its metadata. The first passed for an index with no name, and the second for a copy of the column.

**Fix.** The Python module finds the index in the metadata of a pyarrow table or batch, and compares it with the column.

**What is left.** A range says nothing about which of its numbers belong to a part of the table. So an evenly spaced index is still left out unchecked if the table has been cut or filtered, or is read in several batches. Rows that come through C, C++ or another library are not compared either.

**Tests.** `test_named_index_vanishes_through_pyarrow`. `test_evenly_spaced_index_vanishes_from_part_of_a_table` is an expected failure.

**Cost.** Each such append parses the metadata. A table that was sorted after its export is refused if its index was an evenly spaced copy of the column.
