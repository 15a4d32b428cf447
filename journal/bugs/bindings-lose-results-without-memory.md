# bindings-lose-results-without-memory

State: fixed.

Found by a model that built the table of calls for Python, asyncio and C.

**How it showed.** One allocation fails after the library has done a call's work.

| Call | What happened | Fix |
|---|---|---|
| A follower's read, in Python, asyncio and C | The rows were skipped for good | The result is built without moving them, and they are kept for the next read if that fails |
| Taking receipts, in Python, and by reading in C | The receipts were lost | They stay in the handle for the next call |
| Opening a source, in C | `ENOMEM`, though the source had been created | The memory for every handle is taken before the call |
| A lock, in Python | `MemoryError`, and the lock was kept for good | The guard goes into an object that is already complete |
| A peek in steps, in Python | The program crashed with a double free | The moment is given to pybind11 by value |

**Cause.** Each binding allocated its result after the step that cannot be undone. If pybind11 cannot register a new object, it frees the value without destroying it.

**Test.** Those calls' cells in the column `one_failed_allocation` of the table of calls.

**Cost.** None was measured. In Python, putting a follower's rows back takes one small allocation itself, so they are still lost if that fails too.
What a handle keeps does not make its descriptor readable, so an event loop must call again after a shortage.
