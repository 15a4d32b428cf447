# dataset-changes-numpy-values

State: fixed.

Found by a model that followed up others' leads.

**How it showed.** Five values were stored as something else, with no error: `timedelta64(1500, "ns")` as 1,500 s, a finite long double as infinity, a masked boolean as true, 1,234 ms as a `date64`, and the addresses in a view of an object array.

**Cause.** `_values.py` went by kinship: anything that was an `Integral` or a `Real`, had a `dtype` of bool, or was a `memoryview` was converted, and nothing was checked afterwards. NumPy's duration is a subclass of its integer.

**Fix.** A conversion must be one that cannot lose anything, or be checked. Integers go through `__index__`, which durations lack. A float that became infinite is refused. Only `numpy.bool_` itself is a boolean. Bytes pass the same check as a column's rows, for pointers and masks. The encoder, in C++ and so for every language, refuses a `date64` that is no whole day.

A batch is stored as it is given, since some Arrow libraries do put times in a `date64`. `fablock cat` used to cut those off, and now prints them.

**Test.** `test_dataset_changes_numpy_values` in `tests/bugs/test_values.py`.

**Cost.** A NumPy array of no dimensions is no longer taken for a boolean.
