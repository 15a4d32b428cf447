# read-lock-blocks-joins-and-restore

State: fixed.

Found by a model that followed up earlier leads.

**How it showed.** While a reader held a shared `lockf` on a `direct` file, every joiner was told that no seat was free.

**Cause.** Taking a seat needed a lock for writing on a byte of the file.

**Fix.** It needs no kernel lock now: see [second-dax-node-unfences-holder](second-dax-node-unfences-holder.md). A restore is still refused
while anybody has the file open, as documented. A reader's lock can still keep a server from starting, which [suspects.md](../suspects.md)
explains.

**Test.** `test_read_lock_blocks_joins_and_restore`.

**Cost.** None.
