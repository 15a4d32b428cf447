# c-truncation-outlives-its-leader

State: fixed.

Found by a model that tested the C and C++ interfaces.

**How it showed.** A leader's `fablock_truncate_all()` with `FABLOCK_TAIL` waited for a held column, through a second table. The leader was deposed and unlocked. The call then dropped the next
leader's row.

**Cause.** It reads the tails first, under the locks, and a read is not fenced. The truncation took its fence only afterwards.

**Fix.** The truncation itself now takes `kEveryRow` for a position, so the call has one fence and locks once. Our first fix noted the guards before the read, but the C layer may not see fences.

**Test.** `test_c_truncation_outlives_its_leader`.

**Cost.** None.
