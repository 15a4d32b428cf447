# busy-log-keeps-deleted-rows

State: fixed.

Found by a model that tested the servers.

**How it showed.** A removed column's row was still in a busy server's log after 38 s.

**Cause.** The log was erased only when no entry waited for the disk.

**Fix.** Each flush takes up to 64 blocks of zeros along. They are not synced, so the flush waits for no second sync. The ledger goes on asking for them until a checkpoint, which syncs, has seen them done. The row left after 1.2 s.

**Test.** `DiscardedBytes.BusyLogKeepsDeletedRows`.

**Cost.** While there is something to erase, a flush first writes 256 KiB to the kernel's cache.
