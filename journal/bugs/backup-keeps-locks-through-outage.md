# backup-keeps-locks-through-outage

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A stripe goes out while a backup takes its locks. The backup keeps the other stripes' locks until the outage ends.

**Cause.** Each step under the locks was seen through to the backup's own deadline, which by default is never. The first guess, that its releases waited behind the silent stripe, was not the cause.

**Fix.** From its first lock on, 2 s of silence end the round whatever the deadline is. The steps that are left are skipped, and the releases share one patience, so that a silent stripe's many locks do not hold up the others.

**Test.** `test_backup_keeps_locks_through_outage`.

**Cost.** An outage in the pause costs the backup a round, and a long one fails it.
