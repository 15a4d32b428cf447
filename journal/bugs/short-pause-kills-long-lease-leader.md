# short-pause-kills-long-lease-leader

State: open.

Found by a model that tested the fixes of `direct`. The fix of [direct-paused-repairer-holds-domain](direct-paused-repairer-holds-domain.md) brought it in, knowingly.

**How it showed.** A leader with a lease of an hour was paused for half a second in mid-sweep, and a neighbour killed it: in 9 of 63 pauses, and then 1 of 41.

**Cause.** It was paused within one of a repair's last two stores. That store may land whenever the process resumes, so nobody else may repair the domain until the process has ended or gone on.

**Why it is open.** Either that domain misses promise 4, or the peer loses its lease. I kept promise 4. To make it rare, a peer whose lease is longer than `dead_after` again leaves the first 100 ms of a sweep to others. The figures above are from before that.
A store in a restartable sequence, as the shim makes them, could keep both where a neighbour runs. It was not tried.

**Test.** `PausedInAStore.ShortPauseKillsLongLeaseLeader`, an expected failure.
