# slow-spell-delays-loss-notice

State: open.

Found by a model that tried to break the fixes. The release loses the lock in the slow spell already, so it never gets this far.

**How it showed.** The lease was 5 s. Round trips rose to 2 s, and then the link was cut. The old leader's `on_loss` came 4 s after the standby had begun to lead. Its writes were fenced all along.

**Cause.** Since [far-stripe-refuses-tries](far-stripe-refuses-tries.md), a server counts as silent only after four of its recent round trips. The beat waits that out, and `warn_if_cut_off` runs only when a beat has returned.

**Not fixed yet.** A cap on the patience would bring the far stripe's bugs back. The warning should not depend on the beat's return: either the beat gets a hard bound at `unaccused_until()`, which `Link::wait` has no notion of, or a timer
gives the warning.

**Test.** `SlowLink.SlowSpellDelaysLossNotice`, an expected failure.
