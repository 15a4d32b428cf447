# dead-stripe-shuts-out-newcomers

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** With the last of three stripes down, no new process could use the other two.

**Cause.** An opener waited for every stripe, to refuse one that is served from an unused copy.

**Fix.** Once stripe 0 shows that the region has been used, each other stripe can be judged alone. One that is silent is judged when it answers, and until then nothing
else is sent to it. That includes revocations: one that landed on an unused copy would make it look used.

**Test.** `test_dead_stripe_shuts_out_newcomers`, and `test_a_stripe_that_was_out_at_the_opening_is_checked_before_its_first_use`.

**Cost.** One more round trip to open a region of several stripes. No revocation completes during the outage, so each newcomer that leaves keeps its seat until then. A
region that nobody has joined yet still needs every stripe.
