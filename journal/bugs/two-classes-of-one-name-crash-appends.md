# two-classes-of-one-name-crash-appends

State: fixed. It was never released.

Found by `tests/structure/test_names.py`, a quarter of an hour after [the quotas](../quotas.md) landed.

**How it showed.** An append to a dataset could end with SIGSEGV.

**Cause.** The catalogue got a class named `Allowance`, and `dataset/` had one already. The linker kept one copy of their inline members.

**Fix.** The catalogue's is named `QuotaLeft`.

**Test.** `tests/structure/test_names.py`.

**Cost.** None.
