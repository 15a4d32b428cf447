# local-reader-keeps-cut-off-leader

State: fixed.

Found by a model that tested the servers.

**How it showed.** No peer could reach the leader, but a reader on its own machine could. It kept the lead, and every peer stood still.

**Cause.** Any read counted as a sign that the leader was in use.

**Fix.** Only writes count. A peer's heartbeats are writes.

**Test.** `Scenario.LocalReaderKeepsCutOffLeader` in `tests/mirror/scenario_test.cpp`.

**Cost.** A leader that only has readers hands over if other clients keep trying a follower.
