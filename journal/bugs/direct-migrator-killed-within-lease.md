# direct-migrator-killed-within-lease

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two jobs with leases of 10 s started on an old `direct` region. The one that migrated it was paused for 0.5 s, and the other killed
it.

**Cause.** The migrator's life was made without the peer's lease, so it had the region's `dead_after`.

**Fix.** `migrate()` takes the lease.

**Test.** `Migration.DirectMigratorKilledWithinLease`.

**Cost.** A migrator that hangs is now waited for as long as its lease.
