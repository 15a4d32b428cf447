# polars-objects-are-stored-as-pointers

State: fixed.

**Who found it.** A model that tested every interface left it as a lead.

**How it showed.** A Polars frame with an `Object` column was appended to a dataset's binary column, and no error came.

**Cause.** Polars exports such a column as the objects' addresses, in a binary type of 8 bytes that nothing marks.

**Fix.** Only Python can tell, so the module looks at a Polars frame's own schema, and refuses the column by name. A frame that has been through another library first looks like any binary data.

**Test.** `test_polars_objects_are_stored_as_pointers`.

**Cost.** One look at the schema for each frame.
