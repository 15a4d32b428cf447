# large-integer-is-rounded

State: fixed.

Found by a model that reviewed the release.

**How it showed.** 2^53 + 1 was confirmed, and stored in a `float64` column as 2^53. A `float16` column did that from 2,049 on, and a `Fraction` was rounded too.

**Cause.** An integer was cast to a double, and then treated as a float, which may be rounded.

**Fix.** Only a float is rounded. An integer is refused unless the column gives it back, which the one encoder of all three languages checks. Python applies the same rule to what does not fit 64 bits, and to fractions.
So 2^100, which was refused, is now stored. A `Decimal` was refused already.

**Test.** `test_large_integer_is_rounded` in `tests/bugs/test_values.py`, and `DatasetValues.AValueThatWouldChangeIsRefused`.

**Cost.** One comparison.
