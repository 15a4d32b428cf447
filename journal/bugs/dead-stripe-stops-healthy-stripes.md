# dead-stripe-stops-healthy-stripes

State: fixed.

Found by a model that tested outages under load.

**How it showed.** Four peers submitted 120,000 rows a second to three stripes, and never waited for room. All mirrors of one stripe were paused. After about 6 s the other two got no rows at all, until it was back.

**Cause.** A peer's 32 MiB were one account for all stripes, and a row that is queued cannot be taken back.

**Fix.** Each stripe can always use its equal share of the 32 MiB. [light-rows.md](../light-rows.md#a-share-of-the-queue-for-each-stripe) has the options. The healthy stripes now commit 82,000 rows a second both 2 s and 12 s into the outage.

**What is left.** A thread that waits for room on the stripe that is out sends nothing else meanwhile. The manual says how to avoid that.

**Test.** `AStripeThatIsOut.LeavesTheOthersTheirShareOfTheQueue`.
