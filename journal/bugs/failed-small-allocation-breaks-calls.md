# failed-small-allocation-breaks-calls

State: open. Some sites are fixed, in [bindings-lose-results-without-memory](bindings-lose-results-without-memory.md) and [failed-allocation-wedges-catalogue](failed-allocation-wedges-catalogue.md).

Found by a model that built the table of calls for Python, asyncio and C.

**How it shows.** An allocation of a few dozen bytes fails, as it can under a limit on the address space. Over 70 of the table's 227 calls broke a promise at first, and 30 still do.

| Where it fails | What happens |
|---|---|
| pybind11 registers an object that a constructor has made: a `Table`, a reader, a `Transaction`, or the helpers of most calls of asyncio | The program is aborted |
| pybind11 makes the object for a receipt, a submission or a source | `MemoryError`, though the call has taken effect |
| A backup lists its folder, or Python's `close` first sets up the table's submissions | The program is aborted |
| A thread's first `SeenThrough`, just after the grant in `VisitPath::visit` | The column's lock is kept |
| `Backlog::report` adds a receipt to its queue | The receipt never comes |
| One of the library's threads first uses the shim, whose cache takes over 64 KiB, as in the release of a hold. No cell covers this | The program is aborted |

**Cause.** The library is written for a shortage where it copies rows, and not at every allocation. pybind11 registers a constructor's object outside its own `try`.

**What was tried.** Each site needs its own change, and each change lets the sweep reach the next site. Making the Python object first worked for guards, and should for
receipts, submissions and sources. It cannot work for constructors, which would have to become functions.

**A fix to try.** One reserve of memory that is given up when a small allocation fails would cover every site. But a library should not take the process's `new_handler`.

**Test.** The column `one_failed_allocation` of the table of calls. Three cells are strict expected failures, and most others may fail. The sweep is not complete: it ends
at the first try that changes the region or at the hundredth, and what a call sets up only once shifts the count for the next try.
