# lost-first-stripe-drops-sound-rows

State: fixed.

Found by a model that followed the operator's recipes.

**How it showed.** A region on two machines had once been formatted again through its URL. Stripe 0's disk was lost, and replaced by a copy of the other's file. The restore dropped every domain of the sound stripe, and named no loss.

**Cause.** That file still had the first table's header on stripe 0. Every checksum is salted with the table's id, so the sound stripe looked unused.

**Fix.** A format through a URL, and every restore, now writes a *deed* on each later stripe: the table's id, its shape, and its floor of epochs. If a deed is of another table and has a higher floor than stripe 0's root, and [that table has a domain](later-deed-drops-restored-stripe-silently.md), the restore writes that
table's header. The rest of stripe 0 is then ordinary damage.

The opposite mix is as usual, and there stripe 0 must win. So the floors decide, and with a damaged root nothing is adopted. The servers' restore numbers would order the two as well, but the id is what is missing, and no checksum gives it back.

Where there is no deed, the sound stripes' domains cannot be found. Their pages are then accounted for by nothing, and the stand-in's server says that it was never served, so [the restore stops](../accepting-losses.md) until it is given `--accept-loss`.

**Tests.** `test_lost_first_stripe_drops_sound_rows`, which failed before, and `test_a_later_stripe_of_an_earlier_table_does_not_replace_the_first`. `LostFirstStripe.IsNamedIfTheOthersWereNeverMigrated` has the notice, and `LostFirstStripe.ForeseesTheLossAndChangesNothingIfTheOthersWereNeverMigrated` the stop.

**Cost.** One line of each later stripe, which was unused. The format's number stays.
