# outage-test-asked-after-the-outage

State: fixed. The test was wrong, and no seat was ever given away early.

Found by a model that ran the whole suite.

**How it showed.** `StripeOutage.GivesTheDeadHoldersSeatToNobody` passed at `65dd1109` and failed an hour later. The dead holder's life counted as revoked everywhere, seemingly while stripe 1 was out.

**Cause.** The test opened a new pool to ask. No life of its region had ended yet, so stripe 0 could not show that the region had been used, and the opening waited for every stripe.
At both commits the lock came after 2,506 ms, and the pool at 3,200 ms, when the outage was over and stripe 1 had shut the life out. The question then raced with the revocation's last step.

We first looked for a change to blame, and there is none. At `65dd1109` the old test passes with 11 of the seeds 0 to 19, so any change to the order of messages could turn it.

**Fix.** The test opens its pool before the outage. It checks that stripe 0 has shut the life out and stripe 1 has not, asks every millisecond from then on, and demands that stripe 1 has shut the life out by the first answer that calls it revoked.
It fails under the removal `outages: an incomplete revocation frees the seat`.

**What is left.** Until the first life of a region has ended, a newcomer waits for a stripe that is out. That is as it was.

## Three other tests of the same hour

- `JointLocks.ARowThatWaitsItsTurnGivesWayToTheHolderInItsWay` failed while it set its scene, and passed with only 8 of the seeds 1 to 20. It needs the row's task to get a lock before another waiter, and left that to luck.
  The task is now the only waiter at the unlock, and is paused until the other has come. No assertion changed. It passes with the seeds 1 to 40, and fails if the task does not look for a circle.
- `BusyColumns.SuchRowsFromSeveralPeersDoNotPileUp` is deterministic. A program from before the shorter loans gives 275 round trips every time, against a limit of 250, and later ones pass every time.
- `Scenario.AFirstLeaderNeverHasTheOnlyFile` timed out once, and we have not found why. A fresh build of what seems to be the same commit passes, alone and in the same shard. Later builds passed 1,100 runs, and Valgrind found nothing.
  With 2,000 seeds the mirrors were always whole within 149 ms. The failing program had been built over, so a stale object in it is only a guess.

## The first leader's test, again

**We still have not found why it failed.** Its log shows that the limit was the scenario's own 20 simulated seconds, and not a real clock's.

| Guess | Trial | Result |
|---|---|---|
| A clock, an address or an unset byte reaches the mirrors | We hashed every message with its time, for 59 seeds, in five processes whose allocator filled fresh memory with five different bytes | All five agree, bit for bit |
| Some order of messages stalls the start | 26,140 seeds | Both followers were always whole within 160 ms |
| An object was stale. `Leader` had gained a member about a minute before that run, and this test reads `Host::up()` inline, at an offset that moved with it | We built `11642181`, and linked the tests' object as it compiles with older headers | With the old `Leader` it reads the wrong byte, but passes with 20 seeds. With headers of 12 minutes earlier the first scenario crashes. Neither is what was seen |

Most other scenarios begin with the same seed and the same start, and wait for the same thing, and none failed in that program. So the fault was probably in that build or that process, and not in the mirrors.

`Seed.DecidesEveryMessageOfAStripeAndItsTime` now keeps the first result true within one process. A scenario that runs out of time prints each mirror's state, so another failure would say more. The test itself is unchanged.
