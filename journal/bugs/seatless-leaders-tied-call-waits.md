# seatless-leaders-tied-call-waits

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release has it too.

**How it showed.** A deposed leader's seat had been taken, and it was the last. Its tied calls then timed out or hung, instead of giving `revoked`.

**Cause.** They waited for the peer's next life, and only then saw that it was not their guard's.

**Fix.** A call that is tied, or an append whose caller has a guard, never waits for a life.

**Test.** `Ties.SeatlessLeadersTiedCallWaits`. It replaces a test that had such a wait cancelled by the unlock.

**Cost.** None.
