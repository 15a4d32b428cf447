# full-disk-transaction-blocks-domain

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** A `write_all` to new pages of a full tmpfs reported success, and then no owner could even read the domain's old bytes.

**Cause.** The commit came before the pages were taken, and every later access must first finish the redo.

**Fix.** Where the file is mapped, the pages are taken first, so the transaction is refused whole. A word server has no such request, and I did not try one there.

**Test.** `test_full_disk_transaction_blocks_domain`.

**Cost.** A look at the mapping's memo for each write.
