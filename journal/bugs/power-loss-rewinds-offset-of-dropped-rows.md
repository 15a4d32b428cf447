# power-loss-rewinds-offset-of-dropped-rows

State: fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** By path, 100 rows were truncated and the power failed. The source opened at 0, and no loss was named.

**Cause.** The head reached the disk, and the table of sources did not.

**Fix.** A drop of stamped rows syncs that table first, in a column, a dataset and a steward alike. [The rule for offsets](../offsets-after-a-restore.md) has the design and the figures.

**Test.** `test_power_loss_rewinds_offset_of_dropped_rows`, on ext4.

**Cost.** By path on a disk, each such drop waits for one `msync`.

**A wrong first try.** I put the dataset's call after an early return, so rows that were dropped from the log were missed. The case has only a column, and passed. The project's test has a dataset too, and failed.
