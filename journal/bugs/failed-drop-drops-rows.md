# failed-drop-drops-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A dataset was full of rows whose wide column was null. `drop_before(100)` dropped the rows and then raised `ColumnFull`, at every repeat.

**Cause.** After its commit a drop packs the log, to clear the dropped rows out of it. Those that remained did not fit in the blocks, since nulls swell there, and that error was passed on.

**Fix.** The packing is tidying, so a lack of room no longer fails the drop. The rows stay in the log until a later drop or append finds room. The dataset stays full until the remaining rows fit, which is true: packed, they take more than it has.

**Test.** `test_failed_drop_drops_rows` in `tests/bugs/test_dataset_rows.py`.

**Cost.** Dropped rows that are still in such a log are hidden at once, but erased only with that later packing.

Refusing rows whose packed size would not fit was considered. The holder would have to keep a running sum for a log that many peers write, on the path of every single row, and logs from earlier releases would still need this.
