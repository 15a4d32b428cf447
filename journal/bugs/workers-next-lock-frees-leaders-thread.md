# workers-next-lock-frees-leaders-thread

State: open.

Found by a model that tried to break the fixes of fences.

**How it showed.** One pause cost a leader and an unrelated worker their guards. The worker's next lock freed the leader's helper, whose row landed behind the next leader's.

**Cause.** A table's lost guards share one record of strays, which any of their lockers ends.

**What was tried.** Nothing was built. A record for each locker would refuse the worker's own helper for as long as the leader stands by, and [the two programs make the same
calls](../strays.md#what-no-rule-can-do). So this is a limit, and the helper needs `under`.
