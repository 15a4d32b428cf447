# compactor-cannot-finish-dead-leaders-work

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A leader of the C++ example was killed between its append and its truncation, with a row of totals that took over a third of its column. No later leader ever folded an event.

**Cause.** The fix of [compactor-leaves-events-full](compactor-leaves-events-full.md) made a new leader go once round its loop, which appends before it truncates. A third row did not fit.

**Fix.** It truncates first, as the Python example does.

**Test.** `test_compactor_cannot_finish_dead_leaders_work`, in both languages.

**Cost.** None.
