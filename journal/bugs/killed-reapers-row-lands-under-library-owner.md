# killed-reapers-row-lands-under-library-owner

State: open. It is a part of what [killed-jobs-row-lands-under-next-run](killed-jobs-row-lands-under-next-run.md) leaves.

**Who found it.** A model that tested the fixes of disks and `run`.

**How it showed.** The reaper or the keeper of a `run` was killed while its command had a row at a slow steward. A program on the same host got the lock after 0.1 s and read the column, and the row landed after that. It did so in 8 of 44 rounds for the reaper, 2 of 44 for the keeper and 4 of 10 for both, and in none of 68 with no other peer on that host.

**Cause.** The survivor waits for the rows before it revokes the dead keeper. But any peer of that host sees the keeper's exit, proves that the job has ended, and revokes it first, with no such wait. The next owner is such a peer.

**What was tried.** `JobEnder` was made to clear a dead keeper only once every life that has a lineage has been swept. The test then passed in its one run. But `JobEnder` does not know the keeper's domain, so the peer of any other command held the reclaim up: beside a second `run`, the lock was not granted in 5 s, against 0.04 s without the change. It was taken out.

**A fix to try.** Wait only for the lineages under the keeper's own lock, with a bound. That needs the keeper's domain and `OfficeDrain`, which lie in layers above `JobEnder`, so it belongs in the reclaim. It would still put a reclaim off by a second beside a silent steward.

**Test.** `test_killed_reapers_row_lands_under_library_owner`, an expected failure that rests on luck.
