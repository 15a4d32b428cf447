# mass-start-fails

State: fixed.

Found by a model, on real processes. [crowds.md](../crowds.md) has the design.

**How it showed.** Of 200 workers that started against idle mirrors, most failed to open or never appended.

**Cause.** An open gave up after 3 s, whatever its `join_timeout`. A slow handshake brought more calls. Then the looks of 200 waiters at one lock slowed each grant.

**Fix.** An open tries until its timeout, a caller waits for a leader that has greeted it, and waiters far from the cursor look seldom.

**Test.** `Open.OutlastsAnOutageUntilItsTimeoutAndThenNamesIt`, `Retries.*` and `test_open_waits_for_a_server_that_starts_late`.
