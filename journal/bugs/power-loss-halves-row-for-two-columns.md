# power-loss-halves-row-for-two-columns

State: partly fixed.

Found by a model that recorded the core under faults.

**How it showed.** One column's record reached the disk and its rows did not. The restore called them damaged, and left their other halves in a column that it did not name.

**Cause.** The search for split rows knew of rows past a tail, but not of damaged ones.

**Fix.** The restore names the column that keeps a part whose partner is damaged. It does not take that part out. The doubt goes back round the circle, so of three or more columns each is named.

**What failed.** At first a damaged part counted as lost, unless the damage began at the column's head, where it could be a truncation's erasure. A tester showed that [an erasure can start anywhere](restore-empties-partner-of-truncated-column.md), so that lost synced rows, and it was undone.

**Test.** `UnwrittenPages.PowerLossHalvesRowForTwoColumns` requires the names, and is an expected failure for the half row.

**What is left.** Zeros from a page that was never written and zeros from an erasure look alike. Syncing the head line before an erasure would tell them apart after a loss of power, at the price of a sync for each drop by path. It would not in a file that `cp` read during a drop, whose head is older than its rows too. And that sync forces out the page of the lock's record ahead of the rows that it commits, which is the very state that halves a row.

One more rule was weighed, and not built: an erasure goes forwards, so damage that starts in mid-page, just after an intact row, would count as lost. But a copy, or the disk's own read of a page, can be overtaken by the erasure within that page. The rule would then take out synced rows again, and it would miss every loss that starts with a page.
