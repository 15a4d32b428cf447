# lost-guard-never-calls-on-loss

State: open.

**Who found it.** A model that tested the core with a record.

**How it showed.** A server paused for 4 s during a leader's `guard.write_all`. The call gave `unavailable` and unlocked, and a standby got the domain. The leader's `on_loss` callback never ran, so workers that waited for it went on. Their changes to the region stayed fenced.

**Cause.** The release under a caller ends the guard as an unlock does, which withdraws its notice.

**What was weighed.** Nothing was built. To give the notice and wait for the callback there would deadlock the manual's own recipe, in which the leader uses the guard under a mutex that the callback takes. To give it and not wait would let the callback start after a later unlock, which must never happen.
So the emptied guard must keep its notice until it is unlocked or dropped, as it keeps its fence. Python's watcher must then stop taking an empty guard for an unlocked one.

**Test.** `BegunCalls.LostGuardNeverCallsOnLoss`, an expected failure.
