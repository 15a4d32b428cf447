# standby-of-many-takes-over-late

State: fixed.

Found by a model that tested the core.

**How it showed.** A standby with a lease of 10 s waited for 128 domains, and took over some up to 500 ms after their release.

**Cause.** A heartbeat looks out for 32 sleeping waiters. The rest polled 20 times in a lease, and at least twice a second.

**Fix.** They poll at least every 60 ms. So does a waiter on a stripe after the first, which the manual used to except.

**Test.** `Standby.StandbyOfManyTakesOverLate`. It replaces a test that judged times on the real clock.

**Cost.** Each such waiter makes 17 reads a second, where with that lease it made 2.
