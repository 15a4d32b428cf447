# old-crash-ties-column-to-every-stripe

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** A column's holder had died long before. An unrelated stripe then went out, and every append to the column hung.

**Cause.** Since [damaged-promised-row-vanishes](damaged-promised-row-vanishes.md), a repair reads every domain's record, in case damage has hidden a row that one of them
promises.

**Fix.** A row whose decider is on another stripe first puts its column's record in the phase *writing*, which columns did not use. Without that the repair asks only its
own stripe. Passing over silent stripes would have been simpler, but could lose a committed row.

**Test.** `SilentCall.OldCrashTiesColumnToEveryStripe`, and `Promises.ADeciderOnAnotherStripeIsAskedThoughAnOwnerHasComeBetween` for what must still hold.

**Cost.** One more write for each such column, in no further round trip. A column that has never had a row still asks every stripe, since plain domains use that phase.

**A slip that CI caught.** Each of those records' writes ends in a fence, so the next column's row, on another stripe, waited for it. A row for 32 columns on four stripes took 30 round trips, where
`CommitTrips.GrowWithTheStripesAndNotWithTheColumns` allows 7. Only the decision waits for them now.
