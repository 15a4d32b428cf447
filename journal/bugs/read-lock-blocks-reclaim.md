# read-lock-blocks-reclaim

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** While a reader held a shared `lockf` on the file, no revocation completed.

**Cause.** A process that punches holes showed itself by a shared lock, and a revoker took any lock on that byte for one.

**Fix.** The puncher takes a lock for writing, on the first free byte of 1,024 that its seat has. Every probe of a lock, also for a format
or a server, now sees only that kind.

**Test.** `test_read_lock_blocks_reclaim`.

**Cost.** While a reader holds such a lock, deleted rows are overwritten with zeros and their space is not given back. A puncher of an
earlier release is not seen.
