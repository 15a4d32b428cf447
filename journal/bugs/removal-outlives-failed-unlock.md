# removal-outlives-failed-unlock

State: fixed.

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** A leader's removal stalled, its unlock did not wait, and the column vanished under the next leader.

**Cause.** A removal asked its fence once, and no unlock knew of it. We had looked only at the callers of the function for guards.

**Fix.** It holds up unlocks as [a guard's change](guards-row-outlives-failed-unlock.md) does, and notes its grants if it ends in doubt.

**Test.** `FailedUnlock.RemovalOutlivesFailedUnlock`.

**Cost.** An unlock waits for it.
