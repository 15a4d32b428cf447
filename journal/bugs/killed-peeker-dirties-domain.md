# killed-peeker-dirties-domain

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A peek met a writer, took the lock, and ran its function there. While that was slow no writer got in, and its death left the domain dirty.

**Cause.** The lock was the peek's way to wait for a writer, as well as its defence against starving.

**Fix.** It gives the first grant straight back, and tries again with no lock. If writers spoil that too, it holds the lock only to copy an *excerpt*, and runs the function on that. A read that the excerpt lacks
fails as if a writer had come, and the next excerpt has that part too.

| Other option | Why not |
|---|---|
| Copying the whole domain | It may have 512 MiB, so writers would wait far longer than for any usual function |
| Never taking the lock | A reader that writes nothing cannot make a writer wait, so it can be starved. The manual promises that it is not |

**What is left.** A reader that is killed or stopped during a copy is still a holder, and nobody can tell that it only read. Each excerpt costs a turn in the queue, so after 16 of them, or past 256 KiB, the function runs under the lock as before.

**Test.** `test_killed_peeker_dirties_domain`, `RestlessWriter.RestlessWritersDriveAPeekToTheLock`, and the expected failure `RestlessWriter.LongChainOfReadsKeepsWritersOut`.

**Cost.** Beside writers that never rest, a peek queues twice, and once more for each read that depends on the last.
