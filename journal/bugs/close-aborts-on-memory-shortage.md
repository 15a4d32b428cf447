# close-aborts-on-memory-shortage

State: fixed.

Found by the [table of calls](../table-of-calls.md).

**How it showed.** An allocation fails while a table that was opened by path is closed. The program was aborted.

**Cause.** `PoolFile::close()` writes the region's marks from a destructor, and `attempt()` lets `std::bad_alloc` through.

**Fix.** The close treats a shortage like any other failure to write its marks. That costs nothing.

**Test.** `EveryCallByPath.NoMemory` for the close, and the cell `c close` of `test_one_failed_allocation`.
