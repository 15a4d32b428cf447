# offset-loses-its-fraction

State: fixed.

**Who found it.** A model that tested every interface, as a lead.

**How it showed.** In Python a source took `Decimal("1.5")` as the offset 1, though it refused the float 1.5. A worker that went on from there would send a row again.

**Cause.** pybind11 converts anything with `__int__`, apart from a `float`.

**Fix.** An offset has a converter of its own, which refuses a number that the conversion changes. A whole `Decimal`, as a database gives, is still taken. Other arguments, such as sizes and positions, still lose a fraction: to change that for all of them would mean to specialise pybind11's converter for a type that its own headers use.

**Test.** `test_offset_loses_its_fraction`, which fails without the fix.

**The attempt to break it.** `numpy.array(5.5)` was still taken as 5. The converter trusted every type that has `__index__`, and an array of floats has one that fails. It now calls that method. The test's case `array` fails without this.

**Cost.** None that was measured.
