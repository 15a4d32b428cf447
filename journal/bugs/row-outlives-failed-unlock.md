# row-outlives-failed-unlock

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A leader's network stalled for 3 s with a row at a steward. Its unlock failed with `unavailable`, so the guard was lost. The release landed first, and the row was committed behind
the next leader's.

**Cause.** The unlock sent its release, and counted the guard as lost only afterwards. By then neither could be called back.

**Fix.** Over a network, an unlock first waits for the bound rows that are on their way, to a steward or in this peer's own commit. If a server is silent, the release is put off until they are
decided. Rows that are still queued do not set out until the unlock has its outcome, since its release may have landed already. [fences.md](../fences.md#an-unlock-that-fails) has the options.

**What is left.** On memory an unlock fails only by a revocation, and does not wait. If that comes between the release and its confirmation, the guard counts as lost, though a bound row may have been
committed since the release, as it may after any unlock. That was found by reading. `test_row_outlives_revoked_unlock_by_path` shows it, and is an expected failure.

**Test.** `FailedUnlock.RowOutlivesFailedUnlock` and `FailedUnlock.NoQueuedRowSetsOutMeanwhile`.

**Cost.** Through a server, a guard is held for up to one more commit if the process has bound rows on their way, and its unlock can fail for their stripe's silence. A visit keeps its column while it
waits for an unlock's outcome.
