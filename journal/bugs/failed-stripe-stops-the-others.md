# failed-stripe-stops-the-others

State: fixed.

**Who found it.** A model that tested the core, with a record of its own.

**How it showed.** One write failed on the disk of stripe 1's lone server. On stripe 0 a leader lost its lock, no peer could rejoin, and newcomers and `cat` were refused. Killing that server instead harmed none of them.

**Cause.** Such a server refused everyone. A refusal on any link ends the whole life, whose revocation then needs the stripe that refuses.

**Fix.** On any stripe but 0 it answers with a redirect that names the cause, as a server does that is starting. So clients, old ones too, take it for a stripe that is out, and send their runs again after the restart. To them that is a crash
at the failed write, which they already had to survive.

Stripe 0 still refuses, since no peer can beat without it, and that is what stops the users of a deleted file. So does a stripe with damage or an old disk: it needs a restore, which ends every life in any case.

**Test.** `test_failed_stripe_stops_the_others`. `Checkpoint.ThatIsSlowAndThenFailsKeepsTheLogFromBeingReused` serves stripe 1, so it now expects the same words in a redirect.

**Cost.** A call to that stripe with no deadline now waits for the restart, where it failed with `refused`.
