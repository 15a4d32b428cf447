# local-reader-keeps-cut-off-leader

State: fixed.

Found by a model that tested the servers.

**How it showed.** No peer could reach the leader, but a reader on its own machine could. It kept the lead, and every peer stood still.

**Cause.** Any read counted as a sign that the leader was in use.

**Fix.** Only writes count, and the reads of peers and of those about to join.

**Test.** `Scenario.LocalReaderKeepsCutOffLeader` in `tests/mirror/scenario_test.cpp`.

**Cost.** A leader that only has observers hands over if other clients keep trying a follower.

**What failed.** At first only writes counted, since a peer's heartbeats are writes. The swarm's trial `swarm/offers/21224/3/1000` then made no progress for 2 s. The stripe was healthy, nobody wrote, and the lead kept changing hands.
Its only clients seem to have been joiners, which only read while they wait for a seat. With their reads counted, the trial passes.
`Scenario.ALeaderKeepsTheLeadWhileAPeerReadsFromIt` has a peer that only reads.
