# killed-nested-runs-leave-job-running

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** Every `fablock` process of `fablock run A x -- fablock run B y -- script` was killed. The next owner of `x` ran beside the script's worker.

**Cause and fix.** The inner `run` replaced the outer one's mark: see [su-hides-job-from-revoker](su-hides-job-from-revoker.md).

**Test.** `test_killed_nested_runs_leave_job_running`.

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
