# wait-for-helper-hides-lost-row

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** A task submitted through `wait_for(helper())`, which runs the helper as another task. The row was refused, a third task flushed, and the first task's own flush succeeded. A flush in a new helper missed a reported loss likewise.

**Cause.** A new caller started at the first loss that nobody had heard.

**Fix.** [One rule](../flush-and-order.md#the-rule).

**Test.** `test_wait_for_helper_hides_lost_row` and `test_helpers_flush_misses_reported_loss`.

**Cost.** False alarms for new tasks, which that page tells of.
