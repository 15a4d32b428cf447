# follower-of-lost-rows-stuck

State: fixed.

**How it showed.** After a restore, a follower came back through a server with a cursor whose rows had been lost. In a column of 256 MiB or more it got neither `truncated` nor any row. On memory it was told after about 5 s for each GiB, and the search filled the sparse file.

**Cause.** A reader searched the rest of the ring for the next row before it called a position lost. And a follower gave such work 250 ms, and then began it again with no more time.

**Fix.** Gaps are whole strides, so the bounds alone tell that a position lies past every row's place. Nothing is then searched forwards, and the search backwards starts where the rows end.
Other searches can still be long, so a follower doubles its patience whenever work runs out of time though the server answers.

**Test.** `ReaderOfLostRows.IsToldWithNoSearchOfTheEmptyRing` and `FollowCosts.MayBeSecondsForOneSearch`.
