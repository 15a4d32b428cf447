# compactor-stuck-after-operators-truncate

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** After `fablock truncate` of `events`, with no leader running, every later leader failed with `truncated`, in both languages.

**Cause.** It read from its saved cursor, which now lay before the head.

**Fix.** It has no cursor. A leader drops what it has folded before it reads again, so the head is the place to read from.

**Test.** `test_compactor_stuck_after_operators_truncate`.

**Cost.** None.
