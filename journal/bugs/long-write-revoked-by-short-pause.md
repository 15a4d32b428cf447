# long-write-revoked-by-short-pause

State: fixed.

Found by a model that tested the servers.

**How it showed.** A pause of 0.4 s, 2.5 s into a guard's write of 96 MiB, ended the peer's life.

**Cause.** The guard's 2 s ran from the start of the call. Past that the write stopped waiting after 100 ms, queued 16 MiB at once, and was given up.

**Fix.** The 2 s are of silence, wherever in the call it falls. See [Slow servers and silent ones](../patience.md).

**Test.** `TwoStripes.LongWriteRevokedByShortPause`.

**Cost.** None.
