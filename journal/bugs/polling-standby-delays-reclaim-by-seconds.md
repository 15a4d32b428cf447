# polling-standby-delays-reclaim-by-seconds

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A leader that was its own steward died with guarded rows under way, and the standby polled with `try_lock` or a short timeout. The reclaim took up to 6 s.

**Cause.** The standby stood in under its call's spent deadline, and abandoned a life of the office half way. Each such life doubled the patience for the next.

**Fix.** Every stand-in has 200 ms and 48 round trips of its own, from `TimeToStandIn`. On real processes the standby now has the lock after 147 to 174 ms.

**Test.** `LateSteward.PollingStandbyDelaysReclaimBySeconds`, and `test_polling_standby_delays_reclaim_by_seconds`, which has not been seen to show the bug.

**Cost.** A call can be that much late if the server falls silent while it stands in.
