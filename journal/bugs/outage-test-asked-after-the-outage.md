# outage-test-asked-after-the-outage

State: fixed. The test was wrong, and no seat was ever given away early.

Found by a model that ran the whole suite.

**How it showed.** `StripeOutage.GivesTheDeadHoldersSeatToNobody` passed at `65dd1109` and failed an hour later. The dead holder's life counted as revoked everywhere, seemingly while stripe 1 was out.

**Cause.** The test opened a new pool to ask. No life of its region had ended yet, so stripe 0 could not show that the region had been used, and the opening waited for every stripe.
At both commits the lock came after 2,506 ms, and the pool at 3,200 ms, when the outage was over and stripe 1 had shut the life out. The question then raced with the revocation's last step.

We first looked for a change to blame, and there is none. At `65dd1109` the old test passes with 11 of the seeds 0 to 19, so any change to the order of messages could turn it.

**Fix.** The test opens its pool before the outage. It checks that stripe 0 has shut the life out and stripe 1 has not, asks every millisecond from then on, and demands that stripe 1 has shut the life out by the first answer that calls it revoked.
It fails under the removal `outages: an incomplete revocation frees the seat`.

**What is left.** Until the first life of a region has ended, a newcomer waits for a stripe that is out. That is as it was.
