# brief-locks-still-miss-dead-leader

State: fixed.

Found by a model that tested the fixes. It is what is left of [brief-callers-never-reclaim-dead-leader](brief-callers-never-reclaim-dead-leader.md).

**How it showed.** A leader that is its own steward on eight stripes is killed. Programs in turn each make one `lock`. With timeouts of 4 to 7 ms it took up to 11 programs, and once none of 30 got it. With 0, 2, 12 or 20 ms it took at most 3, and with 200 ms one. The machine was overloaded.
In the simulator none of 30 programs got the lock with a timeout of 2 to 7 round trips, and the first did with none at all or with 12.

**Cause.** A program's own sweeper began to repair the domain just before the call. The call waited behind it at the peer's gate, timed out there, and never saw the lock. The sweeper's repair was put off for the dead steward, and the program left before anybody had revoked that one.
Only a call that had no time at all waited for the sweeper to finish. Our first guess, that the deadline passed in the drain's first reads, was wrong.

**Fix.** In `queue_at()` of `lock_table.cpp`, every call that meets its own sweeper waits until the later of its deadline and `longest_repair()` from now. The first program then got the lock, at round trips of 0.1 to 2 ms and timeouts of 0 to 200 ms.
Such a call can end as late as `try_lock` does.

**It was once taken out.** It changes the course of the search's runs, and `swarm/stewards/105/5/1000` then met [a reclaim of 356 ms](reclaim-late-behind-second-death.md). That was another bug, and the fix came back once that one was mended.

**Test.** `LateSteward.BriefLocksStillMissDeadLeader`.
