# cold-check-deposes-leaders

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** After a reboot, `fablock check` of 16,000 columns changed the lead 5 to 12 times, and appends waited for up to a second.

**Cause.** The same as that of [scattered-reader-deposes-every-leader](scattered-reader-deposes-every-leader.md), with a real disk behind each load.

**Fix.** The same too. In one run each on a very busy machine, the changes of lead fell from 19 to 1, and the slowest append from 2.2 s to 0.18 s. A single slow read of the disk still holds the thread.

**Test.** `ColdPages.ScatteredReaderDeposesEveryLeader` in `tests/store/front_end_test.cpp` also has a client that may write.

**Cost.** As there.
