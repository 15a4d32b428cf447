# peek-during-a-repair-misses-the-death

State: fixed. By reading, a remnant is left.

Found when a change of timing moved the one seed of `LongSweep.HundredsOfPeersEachHoldHundreds`. Format 5 has it too, on two of three other seeds.

**How it shows.** A holder that took an idle lock is revoked. A peek then gives `dirty` as false, and the epoch before that holder's. The bytes are right, since a holder that has written is found another way.

**Cause.** Such a holder leaves the record free, so a reader proves its death from the door and the claim. A repairer overwrites both before it writes the record, and the reader took that for doubt. A sweep's large batch keeps that window open for hundreds of milliseconds.

Our first guess was that the question about the revocation gave up on a silent link. Waiting longer there changed nothing.

**Fix.** A repairer's signs shut rivals out as surely as a dead claimer's do. So a reader that finds both now reads every slot, as the repairer does.

**The remnant.** A live caller that comes after the revocation overwrites the claim, and hides the proof until its own repair has written its signs. Nobody has run that.
A reader cannot simply read every slot then. On memory the last claimer may have seen the door open, and have yet to write its slot. To a reader it looks the same as a rival that has given up, so nothing shows that rivals are shut out. This too is by reading, and no fix was tried.

**Test.** `LongSweep.PeekDuringARepairMissesTheDeath`.
