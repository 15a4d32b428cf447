# large-write-on-full-server-ends-life

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** With 12 MiB free for seconds, an append of 20 MiB still ended the life.

**Cause.** The fix of [refused-write-ends-served-life](refused-write-ends-served-life.md) asked about each 4 MiB alone, and a question reserves nothing, so each fitted.

**Fix.** The server says how many pages it has and how many the range needs. The caller adds up those that it has asked for and not yet queued, over a long store or a transaction's writes.

**Test.** `FullServer.LargeWriteOnFullServerEndsLife`.

**Cost.** None. Several writers can still each be told of the same pages.
