# restore-misses-rows-of-lost-growth

State: partly fixed.

Found by the model that rewrote the restore, with a search over random power losses.

**How it showed.** A column in a file that is opened by path grew, and the power failed before the next sync. The pages of its entry and its lines went back, and those of its
new extent did not. The restore kept the old extent, named its erased rows as damaged, and saved none of the intact rows in the new one.

**Cause.** A restore searched only the extent that it had chosen, and tried only the positions that have that place at that size.

**Fix.** If a column shows damage, the pages of its stripe that no domain has are searched for whole frames. The first of each run is tried against every position near each damaged column's
bounds, and those that a column lacks are saved. Saving every frame that nobody owns would be simpler, but would hand back what format 1 had deleted, at every restore.
The search stops after 2^28 tries, for the same reason.

**What is left.** Rows are still missed if the column shows no damage, because its old extent's page went back too, and then nothing is named. They are also missed, and erased, if they lie in
a column's own extent at places that belong to another size or another column. Searching for every column would have each restore after a restart read all the pages that no domain has.

**Test.** `Salvage.RestoreMissesRowsOfLostGrowth`. `Salvage.RestoreMissesRowsOfUnseenGrowth` is an expected failure for what is left.

**Cost.** A restore that finds damaged rows reads the stored pages that no domain has.
