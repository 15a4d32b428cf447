# unlock-on-dead-stripe-stops-others

State: fixed.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A thread's unlock timed out on a paused stripe. It could then neither write nor lock on stripe 0 until the stripe was back. The release has it too.

**Cause.** Only `Hold::release_by` lets the thread's later accesses pass the release that timed out. `Hold::release`, which an unlock takes, does not.

**Fix.** `Hold::release` does it, for both. See [One silent stripe](../silent-stripes.md).

**Test.** `test_unlock_on_dead_stripe_stops_others` and `Bystanders.UnlockOnDeadStripeStopsOthers`.

**Cost.** None.
