# audits-thread-is-taken-for-a-stray

State: fixed in the audit. It is [the price of the rule for strays](../strays.md#the-price).

Found by a full run of the tests on a crowded machine.

**How it showed.** The audit waited 60 s for one of its clients to stop. That client's record had a grant, and no call after it.

**Cause.** One of its two threads had so far only submitted to independent columns when the other lost a guard. So it was [a stray](../strays.md), and its loop of retries ran for as long as the other thread got no lock. That thread was then told to stop.

**Fix.** The audit's threads each ask for a lock before any begins. We also counted an independent change as work of a thread's own, which [let a deposed leader's row land](independent-heartbeat-frees-leaders-thread.md), and undid that.

**Wrong guess.** We first took the failure for starvation, at a load of 170. Three grants with one start time then looked like two threads that had both locked, which would have ruled strays out. They were one `lock_all`.

**Test.** `Audit.EveryPromiseHoldsUnderFaults`. Its failure was traced from its record, and was not made to repeat.

**Cost.** None.
