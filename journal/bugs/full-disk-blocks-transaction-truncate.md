# full-disk-blocks-transaction-truncate

State: fixed.

Found by a model that tested the core.

**How it showed.** On a nearly full disk, a consumer that dropped its rows with a `Transaction` failed with `no_space` every time, and so could never
make room.

**Cause.** Even a lone truncation got a redo, and the redo area's page may never have been written.

**Fix.** A transaction that only truncates one column now moves the head as `truncate()` does. One that only truncates several first reserves its redo pages. If there are none, the catalogue decides it, as for `truncate_all`.
Through a server that had to wait until [asking for room](refused-write-ends-served-life.md) was harmless. Always going by the catalogue would be simpler, but would put every such transaction behind its lock and stripe 0.

A transaction that also writes bytes or rows needs room for them, like any write. So a consumer that moves its cursor as it truncates needs the redo pages, unless an earlier transaction has used them.

**Test.** `FullServer.FullDiskBlocksTransactionTruncate` and `FullServer.FullDiskBlocksATransactionThatTruncatesSeveralColumns`.

**Cost.** On a full disk such a transaction waits for the catalogue's lock.
