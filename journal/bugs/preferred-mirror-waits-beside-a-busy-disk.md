# preferred-mirror-waits-beside-a-busy-disk

State: no bug of the product. Three tests waited for something that it does not promise, and the manual left the rule out.

Found by a model that ran the whole suite.

**How it showed.** On a crowded machine `test_revoked_peer_hangs_after_move` waited for 60 s, and the lead never returned to mirror 0. That run's logs are gone, so what follows is a way to the same symptom.

**Our wrong guess** was a regression in [the comparison of machines](../slow-leaders.md), which had just changed. We had the leader print each condition of a hand-over once a second, and ran the scene on a machine that was otherwise busy too.

| Beside | Copies | The lead came back after |
|---|---|---|
| 6 spinning processes, all on 3 cores | 8 | 0.1 to 3.9 s |
| 30 spinning processes, all on 2 cores | 8 | 0.2 to 4.4 s |
| 6 processes that wrote and synced 128 MiB over and over | 6 | 17 to 20 s, about when they ended |

In the log that we read, every condition held but one: the preferred mirror did not ask. The comparison would have yielded all along.

**Cause.** A mirror does not ask for the lead until 2 s after its last write of over 80 ms (`Tuning::slow_disk`). Three mirrors of one test share a disk, and a peer's beats keep them writing. The rule is older than format 6, and is meant.
It does not compare the two disks, and need not: a hand-over between two that are as slow costs a pause and gains nothing.

There is a second way to wait for good, which we did not see. The test asks for `status` without a pause, and that took the leader to 0.12 to 0.17 cores. From 0.2 a stripe counts as loaded, and preference moves nothing. A sanitizer's build may well pass that.

**Tests.** `Scenario.ThePreferredMirrorDoesNotAskToLeadWhileAllDisksAreAsSlow` shows the rule, and that the lead is back 2.5 s after the stalls end. The manual now states it.
These three need mirror 0 to lead, so each pauses any other leader until mirror 0 wins an election. No assertion changed.

- `test_revoked_peer_hangs_after_move` did so already.
- `test_healthy_followers_are_called_silent` waited for mirror 0 to ask again if it had handed over.
- `StewardsOfMirrors.ASpareTakesTheOfficeOfOneThatIsKilledAndIsItselfReplaced` waited for mirror 0.

The last two seldom need it, since mirror 0 has the only file and leads first. We ran each with mirror 0 deposed beforehand.
An election may go to the third mirror, so a try can fail. Beside the six writers, 16 copies of the three tests all passed, each whole test in 9 to 27 s, where the wait alone may take 60.
