# distant-timekeeper-stops-all-expiry

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** The timekeeper was 40 ms from the server, and a dataset with an age got 12 MB a second. No row of the region expired.

**Cause.** `read_live_log` began again whenever a writer overtook it, and the whole round waited.

**Fix.** It uses the same copy as [steady-rows-starve-distant-follower](steady-rows-starve-distant-follower.md). So do `check`, the listings and backups, which had
the same loop.

**Test.** `test_distant_timekeeper_stops_all_expiry`.

**Cost.** Up to 1 MiB is read for each such dataset in a round.

**What else was tried.** Resigning after late rounds was not built, since the rounds now end.

With the copy alone, a quiet column's row of one second still stayed for 10.4 s. So a busy dataset is now copied with no first look, and its drop runs on a task beside the rounds.
