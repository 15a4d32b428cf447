# tied-unlock-in-outage-ends-life

State: fixed.

**Who found it.** The manual stated it as a limit.

**How it showed.** A stripe fell silent during a tied commit, and the leader unlocked, as it does when that call throws. After 2 s its life ended. No revocation completes in an outage, so the peer could then use no stripe until that one was back.

**Cause.** The release must wait until no tied write can land, and the unlock had no way to return without it but to end the life.

**Fix.** The unlock gives `unavailable`, and a task goes on asking the tie the same question (`late_release.cpp`). If the table is closed first, or no task can start, the life ends as before. The lock needs every stripe meanwhile,
so a peer that alone is cut off is still [revoked](../silent-stripes.md). The sweeper finishes other owed releases, but could not have this one: the tie keeps the peer's submitter alive, and may be its last owner.

**Test.** `SilentServer.TiedUnlockInOutageEndsLife` and the two tests after it. They replace one that asserted the end of the life.

**Cost.** Closing the table during such an outage waits up to 10 s more.
