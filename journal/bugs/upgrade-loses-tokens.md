# upgrade-loses-tokens

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After the upgrade from format 1, `settle` erased the dropped row that could have answered it. The first two appends' tokens also
failed once they were truncated, with no crash at all.

**Cause.** The migration marks format 1's unerased rows as an erasure that was cut short, which the next repair finished. And it put the horizon three
epochs ahead, for holds that the record might not show.

**Fix.** Such a hold has yet to be repaired, and the repair logs its cut, so the horizon is the record's next epoch. A repair leaves the erasure to
the next truncation if only the last dropped row's frame can settle it. I considered leaving the mark off, and having each truncation look for
leftovers. That costs every truncation a read, and a growth could no longer tell that it must leave them behind.

**Test.** `FromVersion1.UpgradeLosesTokens`. `NeverConfirmsTheAppendOfAHolderThatDiedBeforeTheUpgrade` guards the lower horizon.

**Cost.** Two reads in the repair of a column whose erasure is unfinished.
