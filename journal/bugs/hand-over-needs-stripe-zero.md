# hand-over-needs-stripe-zero

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** While stripe 0 was out, a hand-over on stripe 1 after a hold of 0.1 s took the releaser 2 s, and the waiter timed out.

**Cause.** After a long hold, each side asks whether the other has been revoked, and waited for stripe 0 to say.

**Fix.** The lock's questions give up on a silent server, and take that for a no. That is always safe: the waiter goes on waiting, and a grant to the dead is repaired later. No revocation can complete meanwhile anyway.

**Test.** `TwoStripes.HandOverNeedsStripeZero`.

**Cost.** Each peer's first question of an outage takes about 0.1 s.
