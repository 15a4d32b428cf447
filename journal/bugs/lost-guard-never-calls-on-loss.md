# lost-guard-never-calls-on-loss

State: fixed.

**Who found it.** A model that tested the core with a record.

**How it showed.** A server paused for 4 s during a leader's `guard.write_all`. The call gave `unavailable` and unlocked, and a standby got the domain. The leader's `on_loss` callback never ran, so workers that waited for it went on. Their changes to the region stayed fenced.

**Cause.** The release under a caller ends the guard as an unlock does, which withdraws its notice.

**Fix.** The emptied guard keeps its notice until it is unlocked or dropped, as it keeps its fence. The call gives that notice `unavailable` once it has released all of its guards, and the server's return does not withdraw it. Python's watcher asks whether the guard is open, and no longer whether it is held.

**Tests.** `BegunCalls.LostGuardNeverCallsOnLoss`, which was the expected failure, `BegunCalls.UnlockOfEmptiedGuardWaitsForItsCallback` and `test_lost_guard_never_calls_on_loss`.

**Cost.** The descriptor stays open until that unlock. As after a revocation, a holder that unlocks before the callback has begun drops it.

**What else was weighed.** To give the notice and wait for the callback there would deadlock the manual's own recipe, in which the leader uses the guard under a mutex that the callback takes. To give it and forget it would let the callback start after a later unlock, which must never happen.
