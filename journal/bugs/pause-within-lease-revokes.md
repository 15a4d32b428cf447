# pause-within-lease-revokes

State: fixed.

Found by a model that tested the core.

**How it showed.** Idle holders with a lease of 2 s were stopped for 1.95 s, and some lost their locks.

**Cause.** Silence was counted from the last beat, which can come up to 100 ms before the pause begins.

**Fix.** A lease runs from when the next beat was due. That replaces the extra grace that idle peers on a network asked for, which was the same idea for one case.

**Test.** `Leases.PauseWithinLeaseRevokes` pauses for 0.1 ms less than the lease, at eight points between two beats.

**Cost.** A death is found by silence one beat later: 12.5 ms at the default lease, and 150 ms at most.

That cost broke the test of the brief's 80 ms pause under a 50 ms lease, for a holder that had only just joined. Its watcher spent one beat to
hear of it, and another before its first look. A watcher now looks at a newcomer within 1 ms, and the test passes unchanged.

In the same code, each look counted for at most two beats. Behind a disk that took 600 ms, a lease of 5 s so ran for a minute. A look now counts for up to an
eighth of the lease: `Silence.OfALongLeaseIsJudgedInAFewLooksBehindSlowMemory`.
