# healthy-peer-revoked

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Half of 64 peers were killed again and again. Peers of the other half, which never paused, were revoked.

**Cause.** Watchers fenced the repair life of any peer that was late while a death was unswept, though it repaired nothing. After 15 fences a slow repair cost the peer its own life.

**Fix.** Only a flag that a sweeper has met is fenced, and never a peer's own life: [one sweeper for one death](../one-sweeper.md). The case passed at a load average of 150, with 13 fences where there had been over 700.

**Test.** `SweepsDuty.HealthyPeerRevoked`, and `test_healthy_peer_revoked` on real processes.

**Cost.** See [repair-lives-run-out](repair-lives-run-out.md).
