# throttled-leader-keeps-its-lead

State: fixed.

**How it showed.** A leader and its steward ran for only 5 ms in every 30, as under a quota of processor time. Rows waited 20 times as long for as long as that lasted, while two healthy mirrors stood idle.

**Cause.** Only a gap of 60 ms counted as a stall, and nothing compared the leader's pace with a follower's.

**Fix.** Every mirror [measures its machine's slowness](../slow-leaders.md), as a share of time, and the leader compares them.

**Test.** `SlowMachines.AThrottledLeaderHandsOverSoonAndLeadsAgainOnlyOnceItIsWell`, in simulated time.
