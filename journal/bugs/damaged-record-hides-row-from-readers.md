# damaged-record-hides-row-from-readers

State: fixed.

Found by a model that checked a record of requests under load.

**How it showed.** One bit of a column's record flipped, and a writer kept trying to append. Reads that met one of its tries succeeded without the last confirmed row.

**Cause.** A reader believed a record that no single write can leave whenever any slot said `repairing` or `inherited`. But a live peer raises that flag before it finds that the record is corrupt, and `inherited` stays long after its death was swept.

**Fix.** Such a record is believed only while some life is revoked and unswept, or a slot reports a death in that very epoch. Reads, peeks, `check` and backups now give the pool to ask. I first tried to decide from the slots alone, by requiring a second party besides the repairer. The last writer's slot still claims the epoch before, alive or dead, so that fails.

**Test.** `FalseSuccess.DamagedRecordHidesRowFromReaders`. It flips two bits of a tag, since one is now mended.

**Cost.** A read of the seats, only on a record that is torn in that way.
