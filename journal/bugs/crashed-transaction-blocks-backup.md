# crashed-transaction-blocks-backup

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer was killed inside `write_all`. From then on `backup --no-locks` always failed with "keeps changing", though nothing did.

**Cause.** The copy had no redo, so the comparison refused any record in that phase.

**Fix.** It came with [backup-tears-transaction](backup-tears-transaction.md).

**Test.** `UnlockedBackup.CrashedTransactionBlocksBackup` kills a transaction over two plain domains and a column at each step. The restored copy
must have all of it or none, and agree with the region's next owner.
