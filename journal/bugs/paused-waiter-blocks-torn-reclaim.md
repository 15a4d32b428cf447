# paused-waiter-blocks-torn-reclaim

State: open.

Found by a model that tested the admitted limits.

**How it showed.** A holder was killed with its record half written. A live waiter got the lock only once a paused one behind it had been revoked.

**Cause.** A torn record is mended only when every live waiter has said that it is outside (I9). A damaged tag can make a finished grant look torn, and an heir writes nothing as it enters. So a paused waiter's
lines are the same whether it is waiting or inside, and to go ahead could make two owners.

**Fix.** None. It would take a write by every heir before it enters, or trust in words of a line that is known to be torn or damaged. Neither was tried. A paused waiter is granted the domain within N grants anyway, and then
keeps it for its lease.

**Test.** `test_paused_waiter_blocks_torn_reclaim`, an expected failure.

**Cost.** That domain waits for the paused peer, or for its lease. A word server never tears a line.
