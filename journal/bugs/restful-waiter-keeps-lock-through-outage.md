# restful-waiter-keeps-lock-through-outage

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** Peers with a long lease queue for a domain while stripe 0 is out. The domain can stop until the outage ends.

**Cause.** A waiter refreshed its roster from stripe 0 with the call's own deadline, and was granted the lock meanwhile. It skipped that read only once a heartbeat had gone unanswered, and a peer with a long lease seldom beats.

**Fix.** The read gives up as soon as the server seems silent. With an old roster every seat gets a turn, as it did before. See [Waiting with no lock](../waiting-with-no-lock.md).

**What failed.** At first the read was bounded on memory too. The simulator's search times out some bounded accesses, and it found a waiter that was passed 17 times among 16 peers. By reading, the turns of empty seats cost a grant each there. The bound is now for networks only.

**Test.** `test_restful_waiter_keeps_lock_through_outage`.

**Cost.** The domain may stand still for about 100 ms as the outage begins.
