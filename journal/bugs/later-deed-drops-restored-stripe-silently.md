# later-deed-drops-restored-stripe-silently

State: fixed.

Found by a model that tested the fix of [lost-first-stripe-drops-sound-rows](lost-first-stripe-drops-sound-rows.md), which brought it in.

**How it showed.** After a mistaken `init --force` through a URL, stripe 0 alone was put back from a snapshot. The restore dropped all its domains for an empty later table, and named no loss.

**Cause.** Any later deed won. We had taken all that a format replaces for unwanted.

**Fix.** The later table wins only if another stripe has a domain of it. The restore then names the table that it drops, and notes that before it writes the header.

**Test.** `test_later_deed_drops_restored_stripe_silently`, with the later table empty and used. Both failed before.

**Cost.** Where both tables have domains one must go, and it is the one that was formatted away. Its rows are not saved.
