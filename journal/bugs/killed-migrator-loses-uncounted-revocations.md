# killed-migrator-loses-uncounted-revocations

State: open.

It was left by the fix of [revocations-fall-at-upgrade](revocations-fall-at-upgrade.md).

**How it showed.** An operator had revoked a peer of format 3. A migrator was killed before it wrote that seat's door, and after the next migration the revocation was not counted.

**Cause.** The migrator's own revocations replace the latest ones, which it has only in memory until it writes the doors.

**A fix to try.** Store what was found in a line that no old joiner writes, before revoking.

**Test.** `KilledMigrator.LosesUncountedRevocations` is an expected failure.
