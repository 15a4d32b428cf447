# refused-write-ends-served-life

State: open.

Found by a model that tested the core.

**How it showed.** Through a server with a nearly full disk, one refused byte to one domain ends the life, and a standby takes the lock of another.

**Cause.** Stores are not waited for, and those behind a refused one may rest on it, as a commit does on its row. So the server ends the stream, and
the client the life.

**Fix.** None yet. Skipping the refused write would commit rows that were never stored. It needs a new request that takes the pages first and may be
refused harmlessly, and a way to tell clients when to use it, since it costs a round trip.

A second look, with no code written: `next_written` could be that request, and a client could learn from `disk_use` when to ask. But a disk can fill between two such looks, and the question reserves nothing. So it would narrow the bug, and would
have `store` throw in the middle of commits that today only queue.

**Test.** `FullServer.RefusedWriteEndsServedLife` is an expected failure.

**Cost.** The peer loses its other locks, as dirty. No data is lost.
