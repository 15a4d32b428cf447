# failed-small-allocation-breaks-calls

State: partly fixed. Earlier sites are in [bindings-lose-results-without-memory](bindings-lose-results-without-memory.md) and [failed-allocation-wedges-catalogue](failed-allocation-wedges-catalogue.md).

Found by a model that built the table of calls for Python, asyncio and C.

**How it showed.** An allocation of a few dozen bytes fails, as it can under a limit on the address space. Over 70 of the table's calls broke a promise at first, and 30 of 229 still did after the first fixes.

**Cause.** The library is written for a shortage where it copies rows, and not at every allocation. pybind11 makes a result's object after the call, and registers a constructor's outside its own `try`.

**Fixes.**

| Where it failed | What happened | Fix |
|---|---|---|
| pybind11 registers an object | A constructor aborted the program, and any other object leaked what it held | The object is left out of pybind11's table, which nothing of ours needs: `python/native/objects.hpp` |
| pybind11 makes the object for a receipt, a submission, a source, a domain or a dataset | `MemoryError`, though the call had taken effect | The object is made before the call |
| A thread's first `SeenThrough`, just after a visit's grant | The column's lock was kept | The thread's state is made before the visit |
| A receipt is added to its queue | It never came | Its room is made when the row is submitted |
| The errand for an `aio.lock` block's unlock | The lock was kept until a collection | The block unlocks on the loop's own thread |
| libstdc++ lists a folder, in a `noexcept` function | A backup aborted the program | `files_in()`, on `readdir` |
| A close makes the error for its last rows | The program was aborted | That is made as the library is loaded |

**What is left.** Two cells of 229 failed in the last run, both by an abort. pybind11 marks an object as keeping another alive before it has noted which, so a failure in `column.domain` crashes at that object's end. To return a copy would end that, but `column.domain == column.domain` would then be false.

By reading, `Table.column`, `Table.domains` and `aio.source` can still give `MemoryError` after they have made what they open, and a row that fails needs memory for its error. The marks' folders are still listed by libstdc++. One of the library's threads can abort as it first uses the shim, whose cache takes over 64 KiB.

In Python no library can rule out a `MemoryError` after a call's effect, since the interpreter allocates as the call returns to its caller.

**What else was weighed.** One reserve of memory that is given up when a small allocation fails would pass every cell, since only one allocation fails there. But it would only put a real shortage off, and a library should not take the process's `new_handler`. A factory that returns its holder is registered inside pybind11's `try`, but by reading a failure there frees the value twice.

**Cost.** While submissions are on their way, taking receipts moves them and no longer swaps two vectors. Nothing was timed. `objects.cpp` uses pybind11's `detail` namespace, and was built only against 2.10.

**Test.** The column `one_failed_allocation` of the table of calls. `python Column.source`, `python Transaction.commit` and `python Table.close` must now pass. The cells for the other fixes, `c receipts_take`, `c back_up` and `asyncio lock`, failed before and pass now. They stay among those that may fail, since timing or a folder's contents decide which allocations they make.
So the receipt, the backup and asyncio's unlock have tests of their own, which must pass: `FailedSmallAllocation.*` and `test_failed_small_allocation_keeps_asyncios_lock`. The receipt's test looks at the queue's room, since any thread may be the one that commits. The cell `python Table` stays loose.
The visit's fix has none. A test failed each allocation of a new thread's first `append` in turn, and then had a second table take the lock. It stuck at once without the fix, but also in about one run of ten with it on busy cores, so it was left out. That points to another site that keeps the lock, which timing decides. It was not traced.
The sweep is not complete: it ends at the first try that changes the region or at the hundredth, and what a call sets up only once shifts the count for the next try.
