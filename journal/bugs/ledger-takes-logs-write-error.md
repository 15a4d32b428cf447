# ledger-takes-logs-write-error

State: fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A thin volume was full for a moment, and failed a log's write and a ledger's together. The row was acknowledged, and was gone after a power cut.

**Cause.** Both workers synced through one open file, which hears of each error once.

**Fix.** Each synced write has [an open file to itself](../write-back-errors.md). Mirrors use the same disk.

**Test.** `FileDisk.LedgerTakesLogsWriteError` holds two writes until both are under way, and fails each descriptor once.

**Cost.** Two more descriptors for each stripe. A write can be failed for the other worker's error.
