# second-range-level-stored-as-nulls

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** A frame had its default index, and a second level `order` of evenly spaced numbers. The append succeeded, and stored nulls for `order`. With such a level alone among others, a frame was refused only on the days when its numbers were evenly spaced.

**Cause.** pyarrow exports each such level only as metadata. The Python module made a column only of a whole index of that kind, and the importer's check looked only at the first range.

**Fix.** Every named level of that kind becomes a column, and the check goes through all the ranges. So the frame is stored, and its pyarrow table is refused.

**Test.** `test_second_range_level_stored_as_nulls`.

**The attempt to break it.** A later level that was named with the number 0 was stored as nulls, since pandas took the first level's position for that name. The names are now made into strings first, as `test_level_named_0_stored_as_nulls` shows.

**Cost.** A frame with two levels of one name is always refused.
