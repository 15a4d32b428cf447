# restore-misses-rows-of-lost-growth

State: open.

Found by the model that rewrote the restore, with a search over random power losses.

**How it showed.** A column in a file that is opened by path grew, and the power failed before the next sync. The pages of its entry and its lines went back, and those of its
new extent did not. The restore kept the old extent, named its erased rows as damaged, and saved none of the intact rows in the new one.

**Cause.** A restore searches only the extent that it has chosen, and tries only the positions that have that place at that size.

**What a fix needs.** A search of the stripe's unowned pages, with each run of whole frames tried against every column of the stripe at any place.
[The note on restores that are cut short](../restore-again.md) says why such frames cannot simply all be saved.

**Test.** `Salvage.RestoreMissesRowsOfLostGrowth`, an expected failure.
