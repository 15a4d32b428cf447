# killed-migrator-loses-uncounted-revocations

State: fixed.

It was left by the fix of [revocations-fall-at-upgrade](revocations-fall-at-upgrade.md).

**How it showed.** An operator had revoked a peer of format 3. A migrator was killed before it wrote that seat's door, and after the next migration the revocation was not counted.

**Cause.** The migrator's own revocations replace the latest ones, which it has only in memory until it writes the doors.

**Fix.** The migrator's revocation takes over the cause of one that nobody has counted. So the next migrator finds it still there. The door then counts it once, through the new life.

**What else was weighed.** Writing the doors before the revocations could overwrite an old joiner's write.

**Test.** `KilledMigrator.LosesUncountedRevocations`.

**Cost.** One more read of the doors in a migration.
