# compactor-leaves-events-full

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** `events` was full. A leader folded it into `totals`, and was killed before its truncation. No later leader truncated, and no row could be appended again.

**Cause.** Both compactors truncated only after they had found fresh rows.

**Fix.** A leader that finds a summary truncates as it takes office.

**Test.** `test_compactor_leaves_events_full` in `tests/bugs/test_examples.py`.

**Cost.** None.
