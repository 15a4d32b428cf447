# full-dataset-refuses-slowly

State: fixed.

**How it showed.** Through a server, a full dataset refused about 200 queued submissions a second. A queue of 7,400 took a minute to get its receipts, and closing the table timed out.

**Cause.** A commit takes only the jobs that the log has room for, and at least one. The rest wait for the next commit, which packs the log. A full dataset cannot be packed, so the peer took the lock again and again to refuse a little each time. Each refusal also took a round trip, to confirm that the life had lasted.

**Fix.** Jobs wait only if the next commit could have more room. When even the first does not fit, one commit answers them all, as it does for a plain column. Only its first refusal reads anything, so only that one is confirmed.

**Test.** `FullDataset.RefusesAWholeQueueInAFewHoldsAndTakesRowsAgainAfterADrop`. Its 1,000 submissions took 201 holds, and now take fewer than 10. With the first change alone they still took 1,074 round trips, and with both fewer than 50.
