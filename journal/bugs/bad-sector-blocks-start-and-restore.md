# bad-sector-blocks-start-and-restore

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One sector of a server's log could not be read. The server exited at every start, and so did a restore's, though nothing there was needed.

**Cause.** The log is read a MiB at a time, and any error ended the start.

**Fix.** A piece that fails is read block by block, and an unreadable block counts as a damaged one. If it lies where the log seems to end, the log is called damaged: it may be part of a last flush that was acknowledged, and the marks may have lost that with the power.

**Test.** `test_bad_sector_blocks_start_and_restore`.

**Cost.** None.
