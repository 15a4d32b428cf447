# batch-begun-under-guard-lands-after-takeover

State: fixed.

Found by a model that tested the C and C++ interfaces.

**How it showed.** A leader was paused while a dataset's `append` converted a large batch, and unlocked in its `on_loss`. The rows were then committed under the next leader.

**Cause.** The call took its fence only after the conversion, when no guard was open any more. Streams and Python took theirs first.

**Fix.** Every append and submit of a dataset notes the open guards before it looks at its rows. The other calls that change something were read for the same mistake, and only
[one](c-truncation-outlives-its-leader.md) had it.

**Test.** `LateFences.BatchBegunUnderGuardLandsAfterTakeover`.

**Cost.** A few loads for each call, and two allocations while a guard is open.
