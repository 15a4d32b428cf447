# repairer-with-no-life-left-holds-domain

State: partly fixed.

Found by a model that tested the admitted limits.

**How it showed.** A peer that had used its 15 repair lives was paused in a repair that its own `lock()` had begun. The dead holder's domain stayed locked for that peer's lease.

**Cause.** It repairs as itself, and only its lease ends that life. Its sweep left deaths to fitter peers for a second, but its callers did not.

**Fix.** No repair of such a peer begins within a second of an unswept death, while a peer with a repair life is present. That one's sweep grants the domain to the waiter.
I weighed taking a new life whenever nothing is held. That changes a peer's identity under its tokens and ties, and does nothing for a leader.

**Test.** `SpentRepairer.RepairerWithNoLifeLeftHoldsDomain`. The old test held the other peer's sweep back until the spent one had paused, which now takes over a second, so the new one delays it by 100 ms.

**Cost.** Such a peer's `try_lock` says `busy` until the sweep has come.

**What is left.** If no survivor has a repair life, one must repair as itself: `SpentRepairer.HoldsDomainIfNoSurvivorHasALifeLeft`, an expected failure.

I weighed two more designs, and built neither. Both use the fact that the dead holder's seat is free, or else has a newcomer with 15 lives.

| Option | Why not |
|---|---|
| A spent peer joins that seat as a stand-in, which sweeps | Joining takes a notice and about ten round trips, so over a network the reclaim would be late with no pause at all. The holder's own restart could be refused its seat |
| It writes as a repair life of that seat | A flag would have to name another seat's life, for every reader of flags. On `direct` the seat may be another host's |

A repair life is lost only to a stall or a failed write inside a repair. So this takes 15 of those in the present life of every survivor, and then one more.
