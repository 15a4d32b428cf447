# memory-shortage-tears-requests

State: fixed.

Found by a model that built the table of calls for Python, asyncio and C.

**How it showed.** Through a word server, the calling thread has no memory for one more copy of a row of 128 KiB.

| Call | What happened |
|---|---|
| A transaction's commit | It gave `MemoryError` or `ENOMEM`, and its row was then in the column |
| `append` | It never returned |
| `append_all` | The program was aborted |

**Cause.** `Connection::send` is declared never to fail, but threw from the middle of a message, when the link had already counted the request as sent. The exception passed
through the commit, which catches only `Error`, and the request went out later. `AccessWriter::put` left a run's buffer exactly full after a large write. So the release's
first access needed a second copy of the row, and failed where nothing expects a failure.

By reading, `put` could also add a write's head and then fail before its bytes. The server would take the accesses that followed for those bytes. No test showed damage from that.

**Fix.** `put` reserves its room before it adds anything, with an eighth to spare. A shortage in `send` breaks the connection, and no part of the message leaves. The commit
turns a shortage into its receipt, which says `unknown` if the commit may land.

**Test.** The column `no_memory_for_rows` of the table of calls.

**Cost.** A run that has a large write takes an eighth more address space. A small allocation can still fail inside a release, which is part of
[failed-small-allocation-breaks-calls](failed-small-allocation-breaks-calls.md).
