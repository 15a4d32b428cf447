# lapsed-watch-leaves-office-vacant

State: fixed.

Found by a model that traced a rare failure of [another bug's test](append-keeps-lock-through-outage.md).

**How it showed.** On a crowded machine an append waited for seconds at an office with no steward. Its peer saw the vacancy every 10 ms, and did not take the office. It needs no outage.

**Cause.** A volunteer's watch ended 20 ms after its link had last asked for a steward. The next watch began its waits afresh: for a nominee, for a standby, and for a silent steward.
The wait for a nominee grows with the round trip, and was seen at 428 ms. A peer that lost its core more often than that never got to the end of it.

**Fix.** The watch goes on until the link says that it has stopped asking.

**Test.** None, so the cause rests on traces of real processes. Three scenes in the simulator passed without the fix: a round trip of 100 ms, and two rhythms of pauses of the whole sender.

**Cost.** A sender with a long tick now also looks at the office between its ticks, while it lacks a steward. That was not measured in a large crowd.
