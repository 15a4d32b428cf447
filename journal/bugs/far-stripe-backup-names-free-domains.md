# far-stripe-backup-names-free-domains

State: fixed.

Found by a model that tested the clients.

**How it showed.** With one stripe 130 ms away and no other peer, `backup` said that every domain there was held, and copied them with no lock.

**Cause.** Its tries timed out, as in [far-stripe-refuses-tries](far-stripe-refuses-tries.md), and it took every failed try for a holder.

**Fix.** The tries work now. And since a stall can still fail one, a domain counts as held only if the census finds a holder. The record's `owned` bit
would not do: an idle acquire leaves it clear.

**Test.** `test_far_stripe_backup_names_free_domains`. It puts the stripe 300 ms away, since with its longer lease the old code passed at 130 ms. No
test shows the census by itself.

**Cost.** One more round trip for each long hold.
