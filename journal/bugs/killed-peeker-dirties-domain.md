# killed-peeker-dirties-domain

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A peek met a writer, took the lock, and ran its function there. While that was slow no writer got in, and its death left the domain dirty.

**Cause.** The lock was the peek's way to wait for a writer, as well as its defence against starving.

**Fix.** It gives the first grant straight back, and tries again with no lock. Only if writers spoil that too does it read under the lock.

**What is left.** That last resort. Copying the domain under the lock would keep the function out of it, but hold writers up for as long as the domain is large.

**Test.** `test_killed_peeker_dirties_domain`, and the expected failure `BlockedPeek.RestlessWritersDriveAPeekToTheLock`.

**Cost.** Beside writers that never rest, a peek queues twice.
