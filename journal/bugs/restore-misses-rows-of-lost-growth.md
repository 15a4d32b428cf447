# restore-misses-rows-of-lost-growth

State: fixed.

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

A server with `--memory` is never asked to sync, so there the search is all. A request for that was weighed: the sync would stand in the log's way, and heartbeats behind it. Instead the search now runs for every column. It also
covers a column's own extent, if that has damage or whole frames in the wrong places, as a growth in place leaves them. Columns that show nothing have their own 2^28 tries, so they cannot use up those of the damaged.
My first version tried such a column only at its tail, and found nothing: a run of frames is judged by its first, which is a copy of an old row.

**What is left.** The search has bounds, which restore.md states. It does not look inside another sound column's extent.

**Test.** `Salvage.RestoreMissesRowsOfLostGrowth`, `...OfUnseenGrowth` and `...OfUnsyncedGrowth`. `Salvage.KeepsOrSavesEveryIntactRowWhicheverPagesAPowerLossLeaves` cuts the power before each sync.
`Salvage.KeepsOrSavesEveryIntactRowThoughNothingIsSynced` used to exempt grown columns, and no longer does.

**Cost.** Every restore reads the stored pages that no domain has, which are few unless format 1 left them. A growth by path syncs under the catalogue's lock: since [growth-sync-stalls-catalogue](growth-sync-stalls-catalogue.md), only the table and its two extents.
