# slow-disk-hides-dead-holder

State: fixed.

Found by a model that tested the clients.

**How it showed.** With the server's disk at 600 ms a write, a holder that was killed on the survivor's own host was never revoked, though the
survivor appended all the while.

**Cause.** Every beat timed out, and a beat that times out looks at no other peer.

**Fix.** A beat waits for a server that is working. See [Slow servers and silent ones](../patience.md). The reported scene now frees the lock in 12 s,
which is about twenty such writes.

That left a holder on another host, which only its silence gives away. A watcher counted at most two beats' intervals for each look, however long
the look took. In the simulator, with a lease of 20 s and syncs of 260 ms, 600 ms and 2 s, its lock was freed after 109, 241 and 852 s.
A look now counts for up to an eighth of the lease, and `SlowDisk.ADeadHolderOnAnotherHostIsFreedWithinAFewLeases` allows 80 s.

**Test.** `SlowDisk.SlowDiskHidesDeadHolder`. The old code fails it at 600 ms and at 2 s.

**Cost.** Closing a table behind a stalled disk can take up to a second longer for each step.
