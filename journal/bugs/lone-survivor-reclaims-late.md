# lone-survivor-reclaims-late

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** One idle survivor took far over 250 ms to free 200,000 domains, and a reader with no seat waited for it.

**Cause.** `lock` repairs for itself, but a peek went ahead only once the record was free.

**Fix.** A peek that meets an owned record in a phase reads the owner's slot, and asks whether that life is revoked. If so it reads the bytes *after* that answer, and reports the dead
holder's epoch and `dirty`. The reader of `spec/raw.pml` does the same. One trap: a slot that reports an inherited death may belong to a live owner of the same epoch, so that counts only if the slot itself cannot hold.

**Test.** `PeekRace.LoneSurvivorReclaimsLate`, where no sweeper runs at all.

**Cost.** A peek's failed try costs two more reads, each a round trip over a network.

On real processes, at a load average of 85, readers of a sample of 200,000 held domains got through in 1 and 2 ms.

**Later.** The sweep itself took 271 ms for 200,000 in the simulator, since a stripe had at most 8 threads. So it was late from about 185,000, and not from the 260,000 that the manual gave. [Now a thread has at most 16,384 domains](../fewer-round-trips.md#threads).
`PromptReclaim.LoneSurvivorReclaimsLate` times a sample of the largest table.

**Last.** Rewriting H records still takes H repairs, at about 20,000 for each core in 250 ms. But [nobody waits for them](../dead-at-once.md) any more, except a peek at a record that its writer tore.

**A correction.** We first called this fixed, and turned the expected failure for the sweep into a plain ceiling. An independent reader pointed out that promise 4 also covers the domains that nobody asks for, and the sweep is no faster. That expected failure is back.
