# killed-keeper-overlaps-other-user

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** The keeper was killed, and another user's waiter took the lock before the front had killed the command.

**Cause.** Ending a job had no result, so having killed nothing counted as success.

**Fix.** It now says whether the job is known to have gone. If not, the waiter leaves the revocation to the front, or to the lease. See
[suspects.md](../suspects.md).

**Test.** `test_killed_keeper_overlaps_other_user`.

**Cost.** If both guardians die, a peer that may not signal the command, or whose `/proc` hides processes, waits for the lease.
