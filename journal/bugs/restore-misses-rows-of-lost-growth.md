# restore-misses-rows-of-lost-growth

State: partly fixed.

Found by the model that rewrote the restore, with a search over random power losses.

**How it showed.** A column in a file that is opened by path grew, and the power failed before the next sync. The pages of its entry and its lines went back, and those of its
new extent did not. The restore kept the old extent, named its erased rows as damaged, and saved none of the intact rows in the new one.

**Cause.** A restore searched only the extent that it had chosen, and tried only the positions that have that place at that size.

**Fix.** If a column shows damage, the pages of its stripe that no domain has are searched for whole frames. The first of each run is tried against every position near each damaged column's
bounds, and those that a column lacks are saved. Saving every frame that nobody owns would be simpler, but would hand back what format 1 had deleted, at every restore.
The search stops after 2^28 tries, for the same reason.

That still missed rows if the column showed no damage, or if they lay in a column's own extent at another size's places. So a growth now syncs the file after its copy, and again after its commit, before the old
extent is erased or a row is written to the new one. Whoever finishes a dead peer's growth syncs too. No mix of pages then has an entry that points away from the contents. Syncing only the growth's own pages would leave
a deleted domain's entry free to come back over the new extent.

**What is left.** A server with `--memory` is never asked to sync, since its protocol has no such request. There the search is all. Searching for every column would have each restore read all the pages that no domain has.

**Test.** `Salvage.RestoreMissesRowsOfLostGrowth` and `Salvage.RestoreMissesRowsOfUnseenGrowth`. `Salvage.KeepsOrSavesEveryIntactRowWhicheverPagesAPowerLossLeaves` cuts the power before each sync, and exempts no column.
`Salvage.RestoreMissesRowsOfUnsyncedGrowth` is an expected failure for what is left.

**Cost.** A restore that finds damaged rows reads the stored pages that no domain has. A growth by path syncs the file three times, twice under the catalogue's lock. The first is there to leave those little to write.
