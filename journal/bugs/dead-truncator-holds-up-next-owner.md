# dead-truncator-holds-up-next-owner

State: fixed.

Found by a model that tested the release as a user.

**How it showed.** After a truncator of 2,000 MiB was killed, the next append passed its deadline by seconds, and `lock` timed out for everybody else.

**Cause.** The next owner, or the peer that swept the truncator, erased all that was left in one hold.

**Fix.** A call gives another life's erasing 5 ms. The sweeper does the rest in turns with the waiters, as the truncator would have. In one run the append then took 12 ms, and the lock 7.

What is left: a new truncation that meets an unfinished erasure still does all of it in one hold, since truncations that each left the rest to the next might never finish.

**Test.** `Erasing.NoCallWaitsForThatOfADeadTruncator`.

**Cost.** Dropped bytes can stay in the file for half a second longer, and for as long as the turns take.
