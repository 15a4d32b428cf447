# plain-values-change-silently

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A pandas time in the year 55840 was stored in 1972. `b"9.99"` in a `decimal32` became a wild number. `str(Decimal("0.00000001"))`, which is `1E-8`, was refused.

**Cause.** The time was subtracted by the base class, whose fields pandas fills with a stand-in. Python's `bytes` reached the C++ path for Arrow's raw decimals. The parser knew no exponents.

**Fix.** A time is rebuilt from its public attributes, so that year is refused. Python takes bytes only for binary columns, and C++ refuses raw decimals that have more digits than their type. The parser takes exponents, and checks the length before it writes zeros: `Decimal("1E+999999999")` used to be spelled out in full. See [dataset-changes-numpy-values](dataset-changes-numpy-values.md) for the rule.

**Test.** `test_plain_values_change_silently` in `tests/bugs/test_values.py`.

**Cost.** None.
