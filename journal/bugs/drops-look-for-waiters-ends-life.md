# drops-look-for-waiters-ends-life

State: fixed.

Found by a model that ran the search on fresh seeds, as `swarm/datasets/61000049/3/1000`.

**How it showed.** A dataset's `drop_before` timed out at a silent server. Its peer then ended its own life, and so lost all its other locks, as dirty.

**Cause.** Between two steps of an erasure, the holder looks whether anybody waits. `Hold::wanted()` took any error of that look as a reason to end the life, even a timeout. Through servers an erasure has a second step only if its blocks wrap around the end of their ring, which the table of calls does not reach.

**Fix.** That timeout ends only the call. The look may have cleared the bell, so it puts the cursor back and knocks, with the code that a release uses for its own timeout. The other callers of `or_end` in a hold either allow a timeout already, or wait for nothing.

**Test.** `SilentServer.DropsLookForWaitersEndsLife`.

**Cost.** None.
