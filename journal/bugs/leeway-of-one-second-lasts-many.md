# leeway-of-one-second-lasts-many

State: fixed.

Found by a model that tried to break the fixes of servers and restores. It came with [leeway](../overload.md).

**How it showed.** A follower ran for 12 ms in every 100, and the leader was paused. The failover took 5.7 s, and a holder's guard failed.

**Cause.** The leeway was 100 of the mirror's own ticks, and a stall of any length is one tick.

**Fix.** The ticks that a mirror misses use up its leeway too, and the 3 s for which a request for leeway lasts. They never shorten the usual wait, so a mirror that was itself paused still blames nobody.
The finder's stripe is too idle to get leeway now, and its failover takes 0.8 s.

**Test.** `Leeway.OfOneSecondLastsMany`, on a busy stripe in simulated time. It allows 1.9 s, and without the fix there is no new leader after 3.

**Cost.** A follower's own stall shortens the leeway that it gives. The leeway before a hand-over, for a stuck disk or a leader that clients cannot reach, is still counted in the mirror's own ticks.
