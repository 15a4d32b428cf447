# try-lock-busy-during-large-sweep

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** Through a server on loopback, `try_lock` of one of a revoked holder's 3,000 domains said `busy` for 40 to 250 ms.

**Cause.** The sweep raised its flag on all of them in one batch, and `try_lock` waited only for one repair and 10 ms.

**Fix.** A batch has one domain for each 500 ns of the round trip, and at least 64, so a near server's is short. `try_lock` waits for 500 round trips more, up to 100 ms.
At first it waited 200 ms on any network. The fault search then found a call that timed out too late, on a network of microseconds.

**Test.** `SweepsDuty.TryLockBusyDuringLargeSweep`.

**Cost.** About 10 ms of round trips for each 4,096 domains of a sweep. Behind a paused repairer `try_lock` can take 110 ms.
