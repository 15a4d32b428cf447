# append-behind-submit-ends-unknown

State: fixed.

Found by a model that tested the lock and the stewards.

**How it shows.** An `append` with a short timeout follows a `submit` to a column that another peer holds. It can end as `unknown`, and not as `timeout`.

**Cause.** Only the first job's deadline decides when the column leaves the steward.

**Fix.** A column with an append behind other rows leaves the steward at its first bounce, and queues for the lock. An append that comes while its column rests after a bounce ends the rest. Going by the earliest deadline would have been enough for this bug, but the append has its turn to keep too.

**Cost.** Those earlier rows take the lock sooner than they would alone.

**Test.** `LateSteward.AppendBehindSubmitEndsUnknown`. It replaces a test on real processes, where a steward that takes longer than the whole timeout for its first answer still gives `unknown`: 2 of 60 times at a load of 80.
The manual has always said so of an append whose row is with a steward at its deadline, since that row may still land. The old test had stayed in the tree as a loose expected failure, with a row in the README. It passed four times in four, and both are now gone.
