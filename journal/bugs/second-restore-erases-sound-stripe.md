# second-restore-erases-sound-stripe

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Stripe 0 went back to a copy from before an earlier restore. The next restore erased the plain domains of stripe 1, which had lost
nothing, and the rows of a column that had been empty at the earlier one.

**Cause.** The earlier restore had moved their origins, which only stripe 0 keeps, and their tails, which lie on stripe 1.

**Fix.** A restore never moves an origin. A domain with no rows stays as it is, and crosses the gap when its first row is tried. See [the note on
restores that are cut short](../restore-again.md).

**Test.** `Salvage.SecondRestoreErasesSoundStripe`.
