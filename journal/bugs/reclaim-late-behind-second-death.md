# reclaim-late-behind-second-death

State: fixed.

Found by the swarm, in `stewards/105` and `stewards/63000189`.

**How it showed.** A peer died inside a domain, with guarded rows at a steward, and a second peer died soon after. The steward was revoked only 200 ms later, and the reclaim took 356 ms, at a round trip of 2 ms.

**Cause.** A sweeper asked for the steward's farewell only from inside a repair, at its end. The second death gave the first one a second sweeper, and the baton soon brought a third. They gave way to each other, so most repairs never got as far as asking. Each peer times the farewell by itself, and a peer's 58 ms can end only when it asks. So three clocks had run out before one was read.

**Fix.** It has three parts.

1. A sweeper asks before it repairs, with no flag raised, once somebody has tried that repair. So every sweeper asks at each retry.
2. Nobody waits for the farewell of a steward whose process was a peer and has no life left. The office's occupant line and those of the seats name the process.
3. A waiter that finds the term closed meanwhile no longer takes the office, only to close it again.

These are the simulated milliseconds from the last revocation, for 100 seeds, with six peers on three stripes at a round trip of 2 ms. Each cell has the median, the worst, and how many were late.

| The steward | Before | Part 1 alone | Parts 2 and 3 alone | All |
|---|---|---|---|---|
| Is the leader, and a second peer dies | 164, 357, 16 | 149, 167, 0 | 72, 84, 0 | 72, 84, 0 |
| Is another peer, which dies too | 166, 226, 0 | 163, 205, 0 | 85, 94, 0 | 85, 108, 0 |
| Is another peer, which is paused | 164, 297, 2 | 161, 169, 0 | 167, 308, 12 | 164, 210, 0 |

**Cost.** A waiter's first look at an office reads every seat's occupant line, in the same round trip. A steward that lives on in a process whose seats have all been revoked can be replaced for nothing.

**What else was tried.** Part 2 first compared the steward only with the dead leader. A steward that died beside it in another process then still took 205 to 330 ms, in a scene where the survivors heard of the deaths late. In that scene a steward that has died, but whose peer is not yet revoked, still took up to 305 ms: its revocations ring no bell, which costs about 70 ms.

**Tests.** `DeadSteward.ReclaimLateBehindSecondDeath`, `DeadSteward.SweepersKeepEachOtherFromRevokingSilentSteward` and `DeadSteward.NobodyWaitsForTheFarewellOfAProcessThatHasLostItsSeats`.
