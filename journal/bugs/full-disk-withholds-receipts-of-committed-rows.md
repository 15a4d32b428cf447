# full-disk-withholds-receipts-of-committed-rows

State: fixed for rows that are with a steward.

Found by a model that tested promises 4 and 5.

**How it showed.** A steward committed a paused sender's rows. The sender was revoked, and the server's disk filled. Its rows then got no receipt, though readers found them.

**Cause.** `OfficeLink` settled a dead life's parcels only as the next life, and joining needs a write.

**Fix.** A peer that a full disk keeps from rejoining reads the verdicts as an observer.

**What is left.** If the steward died before its farewell, closing its term needs a write, so those rows wait for room. A commit of the peer's own that is in doubt needs the column's lock, and still ends as `unknown`. `test_full_disk_leaves_revoked_peers_commit_unknown` is an expected failure for that commit. The rows at a dead steward have no test.

**Test.** `LateSteward.FullDiskWithholdsReceiptsOfCommittedRows`.

**Cost.** None.
