# dead-stripe-stops-others

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** After one `lock()` had timed out on a silent stripe, that thread could not lock, append, read or unlock on any other.

**Cause.** A thread's accesses wait for its earlier writes to other stripes, and the withdrawal was one.

**Fix.** Nothing waits for a withdrawal, or for giving a lock back. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

[A commit that the outage cuts short](cut-commit-stops-other-stripes.md) was fixed later.

**Test.** `SilentCall.DeadStripeStopsOthers` and `test_dead_stripe_stops_others`.
