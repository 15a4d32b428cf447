# slow-stripe-keeps-timed-out-lock

State: fixed.

Found by a model that tested the clients.

**How it showed.** A `lock_all()` timed out while one stripe was 300 ms away. The domain that it had taken there stayed held for good, with no guard.

**Cause.** The release was owed, and each retry had only the usual patience of at most 250 ms for its first read.

**Fix.** The patience follows the stripe's round trip. See [Slow servers and silent ones](../patience.md).

**Test.** `TwoStripes.SlowStripeKeepsTimedOutLock`, in which the stripe moves away after the peer has joined.

**Cost.** None of its own.
