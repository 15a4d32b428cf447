# restored-dataset-denies-row-that-it-has

State: fixed.

Found by a model that recorded the core under faults.

**How it showed.** A dataset's new block reached the disk, and its record did not. The restore kept the block, but `settle` said that its rows were not committed.

**Cause.** The restore logged a cut at the recorded tail, which denies every later token.

**Fix.** A damaged dataset's cut lies past the commit of every block that it has. Those tokens now give `truncated`. Taking the block out instead would have lost the older, synced rows that were packed with them.

**Test.** `UnwrittenPages.RestoredDatasetDeniesRowThatItHas`.

**Cost.** The token of a row that such a restore did take out may give `truncated` too.
