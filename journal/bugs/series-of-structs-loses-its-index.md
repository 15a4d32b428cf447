# series-of-structs-loses-its-index

State: fixed.

**Who found it.** A model that tested every interface, as a lead.

**How it showed.** A pandas Series of structs with a named index was appended, and the column of that name got nulls.

**Cause.** A Series exports only its values.

**Fix.** It is refused, and the error says to make it a frame. A Series with no named index is taken as before.

**Test.** `test_series_of_structs_loses_its_index`, which fails without the fix.

**Cost.** None.
