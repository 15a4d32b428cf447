# slow-stripe-hangs-tied-unlock

State: fixed.

Found by a model that tested the clients.

**How it showed.** After a tied `append_all` on a stripe 300 ms away, the leader's `unlock()` never returned.

**Cause.** The unlock asks whether the tied grants have ended. Each question timed out after at most 250 ms, yet the server was never silent for long
enough to give up on.

**Fix.** The patience follows the stripe's round trip. See [Slow servers and silent ones](../patience.md). A commit that ended well is [not asked
about](unlock-after-tied-commit-ends-life.md) at all.

**Test.** `TwoStripes.SlowStripeHangsTiedUnlock`. It has a tied call fail under its lock, so that the unlock must still ask.

**Cost.** None of its own.
