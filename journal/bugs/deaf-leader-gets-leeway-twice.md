# deaf-leader-gets-leeway-twice

State: fixed.

Found by a model that tried to break the fixes of servers and restores. It came with [leeway](../overload.md).

**How it showed.** After four stalls of 80 ms, a leader could send but not hear. The failover took 2.08 s, and a holder's guard failed.

**Cause.** The leader sent heartbeats throughout its own leeway, and only then did the followers begin theirs. The leeway was also part of the period in which Raft's library looks for answers once, so the leader's wait could double.

**Fix.** A follower ends the leeway when its leader reports that it no longer leads. A leader holds the library's time still during its leeway, and leaves that period alone. No message has changed.
The finder's stripe is too idle to get leeway now, and its failover takes 0.3 to 0.5 s.

**Test.** `Leeway.DeafLeaderGetsItTwice`, on a busy stripe in simulated time. It allows 1.7 s, and fails without the fix.

**Cost.** A report from before an election that arrives after the new leader's first entry ends the leeway too, until that leader's next message.
