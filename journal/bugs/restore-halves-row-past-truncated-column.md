# restore-halves-row-past-truncated-column

State: partly fixed. The restore names the columns, and leaves the row halved.

Found by a model that recorded the core under faults.

**How it showed.** Each row went to `orders`, `queue` and `ledger`, and the queue was truncated. The ledger's stripe went back to a snapshot. The restore left the lost rows in `orders`, and named no column.

**Cause.** Each part of a row names only the next, in a circle. The part in `orders` names the queue's, which was dropped, and only that one named the ledger's.

**What I considered.** The restore could look for parts that no other part names. But a row that went only to `orders` and `queue` leaves the same bytes in all three columns, and that is ordinary work.
Taking such rows out would lose sound ones, and naming them would refuse sound backups. So the restore cannot mend this from what format 4 stores.

**Fix.** Once a restore knows of any loss, from a server, a mark or the table, it names every column that keeps a part whose circle leads to a dropped one. A sound backup has no such loss, and so is not refused.

**Cost.** Such a restore reads those columns once more, and may name some that have lost nothing.

**What would fix it.** [Format 5](../format-5.md) could store more. These were worked through, and none has been built yet.

| Option | Verdict |
|---|---|
| Each part names every other | The only whole fix, since all the other parts may have been dropped. It takes 10 bytes for each pair, so a row for 256 columns grows from 16 KiB to 650 KiB. The trailer must give the count too, for a read from the end |
| Each part also names the one before | It is whole for three columns. With four, the lost part can lie between two dropped ones |
| Each part names the last part on each other stripe | It costs nothing on one stripe, and covers a stripe that goes back, as here. It misses pages that a loss of power takes by path. This is the one to try |
| One bit says that there are three parts or more | The restore could only name a doubt, and would do so for every such row that two columns have dropped |

**Test.** `test_restore_names_row_that_it_may_have_halved` and `UnwrittenPages.RowsWithADroppedPartAreNamedOnlyBesideALoss` require the names. `test_restore_halves_row_past_truncated_column` is an expected failure for the half row.
