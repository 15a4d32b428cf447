# power-loss-halves-transaction-unnamed

State: open.

**Who found it.** A model that tested the core with a record.

**How it showed.** By path on ext4, a transaction truncated one column and appended that row to another. The power failed in the middle of a write-back. The restore named nothing, and the row was in neither column, or in both, though it had been on the disk before.

**Cause.** Only a transaction's rows are linked to each other. Its truncations and plain writes leave no sign that a restore could match, and nothing is synced before the drop.

**A fix to try.** Nothing was built, for lack of time. Syncing the rows and records before a head moves would end "in neither". To end "in both", the redo would have to stay on the disk until the heads are there too, which is a second sync. Each such transaction on a disk would then take milliseconds, under its locks.

**Test.** `test_power_loss_halves_transaction_unnamed`, an expected failure.
