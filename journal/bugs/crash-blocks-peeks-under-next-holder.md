# crash-blocks-peeks-under-next-holder

State: partly fixed.

Found by a model that tested the core.

**How it showed.** A writer died, and a standby got its domain and wrote nothing. Every peek timed out until the standby unlocked.

**Cause.** The record kept the dead writer's phase, which only a release ended.

**Fix.** The heir ends the phase *writing* as it enters.

**What is left.** A death inside a transaction leaves the phase *redo*, which lasts until the heir unlocks. Finishing it inside `lock()` could fail on a full disk or wait
for the catalogue. A reader could tell an inherited redo by its epoch, but would then miss an heir that is deleting the domain.

**Test.** `test_crash_blocks_peeks_under_next_holder`, and the expected failure `BlockedPeek.CrashInATransactionBlocksPeeksUnderNextHolder`.

**Cost.** One write after a crash.
