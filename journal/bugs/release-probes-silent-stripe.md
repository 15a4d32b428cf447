# release-probes-silent-stripe

State: fixed.

Found by a model that traced a rare failure of [another bug's test](append-keeps-lock-through-outage.md).

**How it showed.** Just after stripe 0 went out, an appender kept a healthy stripe's lock. Its release was waiting in `complete()` for stripe 0.

**Cause.** `complete()` asks a server whether the life still has access, and chose the stripe of the thread's last access. That was a read of the roster's bell, which the release had just given up.
Any other read under `UnlessSilent` could do the same.

**Fix.** After a read that was given up, `complete()` asks the stripe of the thread's last write. It waits for the writes on all stripes, as before.

**Test.** `OutageOfStripe0.HoldsUpNoWaitForWritesAfterAReadWasGivenUp`. Without the fix, the wait takes the whole outage of 20 s.

**Cost.** None.

**What remains.** By reading, an outage that begins between an answered read of stripe 0 and that probe still holds the caller up. It has not been seen.
