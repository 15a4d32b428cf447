# lost-first-stripe-drops-sound-rows

State: partly fixed.

Found by a model that followed the operator's recipes.

**How it showed.** A region on two machines had once been formatted again through its URL. Stripe 0's disk was lost, and replaced by a copy of the other's file. The restore dropped every domain of the sound stripe, and named no loss.

**Cause.** That file still had the first table's header on stripe 0. Every checksum is salted with the table's id, so the sound stripe looked unused.

**Fix.** A format through a URL, and every restore, now writes a *deed* on each later stripe: the table's id, its shape, and its floor of epochs. If a deed is of another table and has a higher floor than stripe 0's root, and [that table has a domain](later-deed-drops-restored-stripe-silently.md), the restore writes that
table's header. The rest of stripe 0 is then ordinary damage.

The opposite mix is as usual, and there stripe 0 must win. So the floors decide, and with a damaged root nothing is adopted. The servers' restore numbers would order the two as well, but the id is what is missing, and no checksum gives it back.

**What is left.** A region that an earlier release formatted through its URL has no deed until its next restore. Its sound stripes are still dropped, but if stripe 0 has no domain the restore now says so.

**Tests.** `test_lost_first_stripe_drops_sound_rows`, which failed before, and `test_a_later_stripe_of_an_earlier_table_does_not_replace_the_first`. `LostFirstStripe.IsNamedIfTheOthersWereNeverMigrated` has the notice.

**Cost.** One line of each later stripe, which was unused. The format's number stays.
