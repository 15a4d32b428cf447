# truncate-all-refuses-tail

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `fablock_truncate_all` gave `ERANGE` for `FABLOCK_TAIL`, which the header defines for truncations.

**Cause.** The other two calls that truncate translate it, and this one passed it on as a position.

**Fix.** It stands for that column's tail as the call begins.

**Test.** `CTest.TruncateAllRefusesTail`.

**Cost.** None.
