# finished-run-kills-queued-job

State: fixed.

Found by a model that tested the fix of [su-hides-job-from-revoker](su-hides-job-from-revoker.md), which brought it in.

**How it showed.** A command handed work to a queue, with its environment, as `at` and `sbatch` do. It succeeded, and a neighbouring peer then killed that work.

**Cause.** A neighbour ends a keeper's job whenever the keeper exits. We had taken the environment for something that only descendants have, like a limit, but it can be copied.

**Fix.** The entry is made for the job's process group, and counts only in it. Nor does it count under a parent in that group which is no part of the job, since a script may have started both the queue and `run`.

Sparing only the jobs of lives that left cleanly would still have killed queued work after a crash.

**Test.** `test_finished_run_kills_queued_job`, with the queue in that group and outside it.

**Cost.** Work that has lost its limit and left the group is not found, as in the release. A queue in `run`'s own group that orphans its work [still had it taken for the job's](revoker-kills-orphaned-queued-work.md).

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
