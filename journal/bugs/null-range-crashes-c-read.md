# null-range-crashes-c-read

State: fixed.

Found by a model that tested every interface. Of 482 calls with one null pointer or extreme number each, this was the only one that crashed.

**How it showed.** `fablock_column_read_range` with a null range died of SIGSEGV.

**Cause.** The check of the pointer and another use of it were arguments of one call, and the compiler took the use first.

**Fix.** The check is a statement of its own. No other call of the C interface checks a pointer and uses it again in one expression.

**Test.** `CTest.NullRangeCrashesCRead`, which crashes without the fix.

**Cost.** None.
