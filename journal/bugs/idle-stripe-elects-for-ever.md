# idle-stripe-elects-for-ever

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** After one orderly restart of a mirror, a stripe that nobody was writing to changed its leader six times a second, for as long as idle peers or `fablock top` stayed connected. Silence is not counted just
after a new connection, so revocations on the other stripes took over twice the lease, and an upgrade's migration never began.

**Cause.** A leader that no peer uses hands over to a follower that [one client keeps coming to](status-polls-pass-the-lead-around.md). A hand-over sends every client round all the mirrors again. The followers added those visits to
the ones from before, took the client for stuck, and so called for the next hand-over.

**Fix.** A follower counts only the visits since its present leader first committed an entry. Forgetting them at each new term would do on fast disks. On slow ones a leader takes longer to serve than a client takes to look stuck, and the round would go on.

**Tests.** `IdleClient.IdleStripeElectsForEver` and its twin on slow disks. Without the fix they see 55 and 16 elections in 10 s, and with it at most 3.

**Cost.** If a new leader cannot be reached either, the 140 ms until it hands over start at its first commit.
