# half-float-column-that-is-the-index-crashes-append

State: fixed.

**Who found it.** A model that tested the interfaces, as a lead.

**How it showed.** A pandas frame had a `float16` column, and an index of the same name. Its append raised `NotImplementedError`.

**Cause.** To compare the two, the column was made into an index, and pandas has none of that type.

**Fix.** That is done only if both have one type. Otherwise their values are compared as lists, as before.

**Test.** `test_half_float_column_that_is_the_index_crashes_append`.

**Cost.** None.
