# moved-guard-rows-land-late

State: fixed.

Found by a model that tested the core.

**How it showed.** A leader got its guard from a pool's thread, submitted a row, and was revoked. The row landed after the new leader's,
with a receipt that said committed.

**Cause.** A guard counted for the thread that had locked it, wherever it went. The submitting thread seemed to hold nothing, so its row
was carried into the next life.

**Fix.** [Callers](../callers.md): a move of the guard, or any call through it, makes it count for that caller too. At first a move also took it from its last keeper, which
the attempt to break it [showed to be wrong](neighbours-move-unfences-leader.md).

**Tests.** `Fences.ADeadGuardFencesEveryThreadUntilItIsDropped`, and `test_moved_guard_rows_land_late` for Python, where a guard
changes threads with no move.

**What is left.** A thread that is handed a pointer to a guard, and never moves, pins or calls it, is unknown to the library. The manual
tells it to use `under`.
