# nested-jobs-children-outlive-lock

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** The outer two processes of nested runs were killed while the script was starting workers. One of those ran on for good, within five rounds.

**Cause.** Only marked processes are stopped before the listing, and these had only the inner mark. One that was forked between the listing and the kill was orphaned.

**Fix.** They now have both: see [su-hides-job-from-revoker](su-hides-job-from-revoker.md).

**Test.** `test_killed_nested_runs_leave_job_running` shows with no race that they are found without their ancestors.

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
