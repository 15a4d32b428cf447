# full-disk-blocks-transaction-truncate

State: partly fixed.

Found by a model that tested the core.

**How it showed.** On a nearly full disk, a consumer that dropped its rows with a `Transaction` failed with `no_space` every time, and so could never
make room.

**Cause.** Even a lone truncation got a redo, and the redo area's page may never have been written.

**Fix.** A transaction that only truncates one column now moves the head as `truncate()` does. One that also changes something else still needs its
redo pages, so that part is open: `truncate_all` makes room without them.

**Test.** `FullServer.FullDiskBlocksTransactionTruncate`. `FullServer.FullDiskBlocksATransactionThatTruncatesSeveralColumns` is an expected failure.

**Cost.** None.
