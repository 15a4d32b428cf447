# neighbours-move-unfences-leader

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A leader kept its guard in a vector that threads share. Another thread's `push_back` moved it. After a revocation the leader's row landed under its successor.

**Cause.** The first fix of [moved-guard-rows-land-late](moved-guard-rows-land-late.md) took a move for a hand-over, and stopped counting the guard for whoever had it before. The release refused that row.

**Fix.** A move adds its caller and takes nobody away. Keeping only those that had made a call would have passed the finder's script, but a leader need never call its guard.

**Test.** `Fences.ADeadGuardFencesEveryThreadUntilItIsDropped`.

**Cost.** A pool's thread that locked a guard and gave it away has its own rows refused while that guard is dead and still kept, as in the release.
