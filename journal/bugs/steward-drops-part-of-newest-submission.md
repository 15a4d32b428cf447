# steward-drops-part-of-newest-submission

State: open.

**Found by** a model that tested the fixes of Python and fences.

**How it showed.** With `keep(bytes=16384)`, a steward kept some 120 rows of a `submit_many` of 200, and a batch of 125 rows, which fits the limit, could lose some too. No later write was needed. By path the batch stays whole until another write comes.
So a reader that had caught up never gets those rows. It takes a submission of over 7/8 of the limit that is small enough to go to the steward.

**Cause.** An owner's `drop_surplus()` spares all that its commit has added. A steward's `plan_due_drop()` plans over the whole column, and `HeadPlan` then spares only the newest row.

**What was tried.** Nothing was built. Two fixes were weighed.

| Fix | Why it is not sure |
|---|---|
| Spare the whole pass | A pass has the runs of many senders, so a column could stay far over its limit though every submission is small |
| Spare the last run | A run that joins several calls does not say where its last one starts, and to say so changes the format. Sparing only a run of one call would cure the reported case, but not the kind |

A whole fix probably has the sender keep a call of over 7/8 of the limit in a run of its own, and the steward spare such a run.

**Test.** `RetainingSteward.StewardDropsPartOfNewestSubmission` is an expected failure, on memory and through mirrors.
