# killed-upgrade-loses-own-seats-count

State: partly fixed.

**Who found it.** A model that tested the fix of [killed-migrator-loses-uncounted-revocations](killed-migrator-loses-uncounted-revocations.md), which left it.

**How it showed.** The first new program on a region of format 3 was killed at a random moment. After the next had upgraded it, `fablock_revocations_total` had fallen from 3 to 2, in 31 of 85 tries.

**Cause.** The migrator counted the last revocation of its own seat only with the others, at least 50 ms after it had replaced that.

**Fix.** It counts that revocation in the write that shuts its door, as any joiner does. And it takes a seat whose last life was not revoked, if there is one.

**Test.** `KilledMigrator.KilledUpgradeLosesOwnSeatsCount`.

**Cost.** None.

**What is left.** The migrator must fence old joiners before it writes the door, and that replaces the revocation. So if every seat has one, a kill between those two steps loses a count. The fence could carry the cause, but it names no peer's life, and so looks like the end of a repair, which must not count. `KilledMigrator.LosesACountAsItJoinsIfEverySeatHasOne` is the expected failure.
