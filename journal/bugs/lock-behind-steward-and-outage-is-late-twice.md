# lock-behind-steward-and-outage-is-late-twice

State: open.

Found by the fault search, in seeds beyond CI's.

**How it showed.** A `lock` with almost no time returned 343 ms after its deadline, where the search allows 270. The two seeds of stage 2 pass now, since the timing has moved. `swarm/stewards/1097/16/1000` showed it at 1ebfee8d.

**Cause.** Two allowances add up. The caller asked a steward that did not answer for 158 ms, of the 200 that it may. Then all mirrors lost power, and its last read waited 170 ms, of the 100 to 250 that a silent server gets. Naming the holder took 15 more.

**What was weighed.** A read has no hard deadline, so that a call with no time still succeeds. The wait for the office would have to shrink to nothing for the sum to fit, and `try_lock` would then fail behind a live steward. Polling by batches with a hard deadline would cover the looks, but not the stand-in or the withdrawal.

It was looked at again in the last stage, and left. The word client gives up only on a server that has been silent for its patience, in every wait. The fix is a kind of wait that ends at a fixed time, for the looks, the withdrawal and the naming of the holder. That was no quick change.

**Test.** `LateSteward.LockBehindAStewardAndASilentServerIsLateTwice` is an expected failure.
