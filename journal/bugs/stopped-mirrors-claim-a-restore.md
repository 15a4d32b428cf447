# stopped-mirrors-claim-a-restore

State: fixed.

**Who found it.** A model that repeated the tests, through a rare failure of `test_two_mirrors_that_go_back_together_are_refused_by_a_new_client`.

**How it showed.** Mirrors had stopped because a client had seen later state. Clients were told that "the region has been restored or formatted since", or that a restore was under way, though nobody had run one. Now and then that was so even for the client that had raised the alarm.

**Cause.** Mirrors shut everybody out by beginning a restore with an odd number. The refusal did not look at that number. Only the reply that raises the alarm named the old disks, and a client's next connection got the other text.

**Fix.** While the alarm stands, every refusal names the old disks and `fablock restore`.

**Test.** `test_stopped_mirrors_claim_a_restore`, which fails without the fix.

**Cost.** None.
