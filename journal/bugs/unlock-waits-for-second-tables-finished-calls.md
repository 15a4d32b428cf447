# unlock-waits-for-second-tables-finished-calls

State: fixed. It came with the fix of [unlock-forgets-append-that-times-out-meanwhile](unlock-forgets-append-that-times-out-meanwhile.md).

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** A second `Table` had truncated a column long before its stripe went out. The leader's unlock on another stripe then waited for the outage.

**Cause.** The grant was noted as in doubt in every life that bound it, but only the life that had it learns of its release.

**Fix.** Beforehand it is noted only in that life.

**Test.** `FailedUnlock.UnlockWaitsForSecondTablesFinishedCalls`.

**Cost.** None.
