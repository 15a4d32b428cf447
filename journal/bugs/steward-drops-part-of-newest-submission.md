# steward-drops-part-of-newest-submission

State: fixed.

**Found by** a model that tested the fixes of Python and fences.

**How it showed.** With `keep(bytes=16384)`, a steward kept some 120 rows of a `submit_many` of 200, and a batch of 125 rows, which fits the limit, could lose some too. No later write was needed. By path the batch stays whole until another write comes.
So a reader that had caught up never gets those rows. It takes a submission of over 7/8 of the limit that is small enough to go to the steward.

**Cause.** An owner's `drop_surplus()` spares all that its commit has added. A steward's `plan_due_drop()` plans over the whole column, and `HeadPlan` then spares only the newest row.

**Fix.** The steward's drop after a commit stops at the start of its last run, if that is of one call. A run that joins several calls does not say where its last one starts. So a sender gives a call of several rows a run of its own, if no other call waits behind it. The last call of a joined run is thus a single row, which `HeadPlan` spares, or already has a later write behind it.

**Test.** `RetainingSteward.StewardDropsPartOfNewestSubmission`, on memory and through mirrors. With only the steward's half of the fix, its case with small calls ahead of the batch still failed.
`StewardsDrops.FollowARunThatIsLongerThanTheLimit` sent its 1,000 rows with no flag, which says that they are one call, and so required the bug. Its run is now marked as joined, and its checks are the same.

**Cost.** A sender of batches has at most one more run for each column, each time that it empties its queue. In a column with little room to spare that is one more parcel. It was not measured.

**What it does not promise.** A call with a later one behind it is not the newest, even if that one is then refused, or its sender dies.

**What else was weighed.**

| Fix | Why not |
|---|---|
| Spare the whole pass, or any last run | A column could stay far over its limit though every submission is small |
| Bounce a joined run that is larger than the limit | A backlog for a column with a small limit would go one small run to a parcel |
| Never join a call of several rows | In a column with little room to spare, each such call would need a parcel |
| Keep a call of over 7/8 of the limit apart | A sender does not know the limit |
