# checker-awaits-finished-reclaim

State: fixed. It was a bug of the fault search, and not of the library.

**Found by** `swarm/stewards/16`, after a change to the senders' tick had moved its faults.

**How it showed.** The checker said that a reclaim took 814 ms. The timeline showed the sweep freeing that domain 35 ms after the revocation.

**Cause.** A peer won a domain, was paused before its call returned, and was revoked. It woke after the sweep, and reported its stale grant. The checker took any grant to a revoked life for a domain that had yet to be reclaimed, and timed the record's next write.

**Fix.** It does so only if the record has not moved past that grant, which is the test that it already made at a revocation.
