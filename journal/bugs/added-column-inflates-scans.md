# added-column-inflates-scans

State: fixed.

**Who found it.** A model that went by public bug reports on other systems.

**How it showed.** After a column of 3 KiB was added to 2 MB of flags, `cat` needed 1.6 GB for each batch.

**Cause.** A scan gave whole blocks, and filled the added column with nulls of its full width.

**Fix.** A block is read with that column unfilled, and is given out in parts that have about a megabyte of nulls each.

**Test.** `test_added_column_inflates_scans`.

**Cost.** Rows from before an added column are copied once more, if that column is chosen.

**What else was tried.** One shared buffer of zeros was not built. It would still be as long as the block, and count against a limit on memory.
