# outage-revokes-a-crowds-holders

State: fixed. It was never released.

Found by [the independent check of stage 2](../check-of-stage-2.md#finds). Quiet peers had brought it in.

**How it shows.** Among more than 32 peers, a stripe other than 0 is out for some seconds. The healthy peers that hold locks on it are revoked as `link_lost`.

**Cause.** A holder says that it has lost the stripe, and its watcher revokes it if the stripe still answers the watcher. A quiet watcher asked only every 8 s, and went by its last answer.

**Fix.** A peer keeps no streak of answers while it asks seldom. Once a watcher wants to know, it asks at the usual pace, and only new answers count.

**Test.** `QuietCrowd.TheOutageOfItsStripeCostsAHolderNothing` fails without the fix. `QuietCrowd.AHolderThatAloneHasLostItsStripeIsRevoked` shows that the rule still works. The tester's own run on real processes was not repeated.
