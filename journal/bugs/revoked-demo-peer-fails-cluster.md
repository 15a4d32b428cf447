# revoked-demo-peer-fails-cluster

State: fixed.

**Who found it.** A model that ran the manual's commands [under stalls](../flaky-tests-under-stalls.md).

**How it showed.** `fablock cluster demo --servers 2 --peers 4 --seconds 2` said "life 16 of seat 34 is revoked", and exited with 70.

**Cause.** Its region has a lease of 250 ms. A demo peer counted an append that a revocation had failed, and went on. But one that was revoked while it joined or made its columns gave up.

**Fix.** It makes those calls again, in its next life. Any other error still ends it.

**Test.** `Cluster.RevokedDemoPeerFailsCluster`. Without the fix it was still waiting after 8 s in 3 runs of 3. With it, 24 of 24 passed. It wins a race to show the bug, and passes if it loses that race.

The manual's page failed 2 of 23 runs under stalls before, and 0 of 12 after.

**Cost.** None.
