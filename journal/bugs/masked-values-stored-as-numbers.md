# masked-values-stored-as-numbers

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A masked array was refused as a row, but one masked element was stored as 0.0, and one row of a masked table as the value under its mask.

**Cause.** The check compared the name of the object's own class. Those two are subclasses.

**Fix.** It looks at every base class, and at the object behind a `memoryview`. It goes by name so that NumPy need not be imported.

**Test.** `test_masked_values_stored_as_numbers` in `tests/bugs/test_values.py`.

**Cost.** None.
