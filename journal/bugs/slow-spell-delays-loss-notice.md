# slow-spell-delays-loss-notice

State: fixed.

Found by a model that tried to break the fixes. The release loses the lock in the slow spell already, so it never gets this far.

**How it showed.** The lease was 5 s. Round trips rose to 2 s, and then the link was cut. The old leader's `on_loss` came 4 s after the standby had begun to lead. Its writes were fenced all along.

**Cause.** Since [far-stripe-refuses-tries](far-stripe-refuses-tries.md), a server counts as silent only after four of its recent round trips. The beat waits that out, and `warn_if_cut_off` runs only when a beat has returned.

**Fix.** A task of its own, `LinkWatch`, gives and withdraws the warning, so no wait of the beat's can delay it. It warns only if it has itself seen the last half second pass with no answer. Otherwise a process that resumes from a pause would be warned before its first beat.
A hard bound on the beat was the other way. But behind a link that is slower than the lease, no beat would ever have ended.

**Test.** `SlowLink.SlowSpellDelaysLossNotice`.

**Cost.** One task for each peer of a word server, which wakes about once in a lease. A link so slow that the last answered beat is a lease old now warns, though the next is answered.
