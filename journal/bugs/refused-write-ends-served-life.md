# refused-write-ends-served-life

State: partly fixed.

Found by a model that tested the core.

**How it showed.** Through a server with a nearly full disk, one refused byte to one domain ends the life, and a standby takes the lock of another.

**Cause.** Stores are not waited for, and those behind a refused one may rest on it, as a commit does on its row. So the server ends the stream, and
the client the life.

**Fix.** A peer now asks first, when room is short. Twice a second each server gives it an *allowance* of pages: a sixteenth of what is free, less a margin of 1 MiB. Past that, a store asks on its own stream whether its pages fit,
and fails with `no_space` before anything is queued. The callers survive that already, since a store to a mapped file can fail so. A transaction's `reserve()` asks for all of its writes before the commit.

| Also weighed | Why not |
|---|---|
| Skip the refused write | It would commit rows that were never stored |
| Send the run again without it, on a new stream | A run mixes threads' writes. And a copy of the refused run may still be on its way to a mirror that has room |
| A logged reservation before every new page | It is the only complete cure, and costs every append that crosses a page a write to disk and a round trip |

**What is left.** The question reserves nothing. If the room goes between two allowances, as when another program takes it all at once, a write can still be refused, and the life ends.

**Test.** `FullServer.RefusedWriteEndsServedLife` and the test after it. `FullServer.ADiskThatFillsAtOnceEndsAWritersLife` is an expected failure. Two older tests that need a real refusal now fill the disk at once too.

**Cost.** A new request. With little room each write of data takes a round trip more, and the last MiB stays unused.
