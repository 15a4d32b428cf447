# brief-locks-still-miss-dead-leader

State: fixed.

Found by a model that tested the fixes. It was what was left of [brief-callers-never-reclaim-dead-leader](brief-callers-never-reclaim-dead-leader.md).

**How it showed.** A leader that is its own steward on eight stripes is killed. Programs in turn each make one `lock`. With timeouts of 4 to 7 ms it took up to 11 programs, and once none of 30 got it. With 0, 2, 12 or 20 ms it took at most 3, and with 200 ms one. The machine was overloaded.
In the simulator none of 30 programs got the lock with a timeout of 2 to 7 round trips, and the first did with none at all or with 12.

**Cause.** A program's own sweeper began to repair the domain just before the call. The call waited behind it at the peer's gate, timed out there, and never saw the lock. The sweeper's repair was put off for the dead steward, and the program left before anybody had revoked that one.
Only a call that had no time at all waited for the sweeper to finish. Our first guess, that the deadline passed in the drain's first reads, was wrong.

**Fix.** Every call that meets its own sweeper waits for as long as a repair may take, and then makes its last try.

**Test.** `LateSteward.BriefLocksStillMissDeadLeader`. The tester's script was not run again.

**Cost.** Such a call can end as late as `try_lock` does: by about 10 ms on memory, and by up to 110 ms and 12 round trips through servers.
