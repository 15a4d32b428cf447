# crashed-job-in-namespace-blocks-next-run

State: partly fixed. It came with the fix of [killed-jobs-row-lands-under-next-run](killed-jobs-row-lands-under-next-run.md), which was kept, since a wrong answer is worse than a wait.

Found by a model that tried to break the fixes of `run`.

**How it showed.** After a `--pid-namespace` job had died with a table open, the next `run -w 5` exited with 1. It waits for that peer's lease.

**Cause.** The keeper revokes only the exited peers of its own PID namespace.

**Fix.** The keeper opens the namespace that it has made, which keeps the kernel from giving its number to another. At a dirty release the whole job has ended, so it revokes the job's peers of that namespace too.

**Test.** `test_crashed_job_in_namespace_blocks_next_run`.

**Cost.** One descriptor.

**What is left.** The next `run` still waits for the lease if the command made a namespace by itself, or the keeper was killed: `test_crashed_job_in_its_own_namespace_blocks_next_run`.
