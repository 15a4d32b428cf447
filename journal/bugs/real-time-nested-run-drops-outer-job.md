# real-time-nested-run-drops-outer-job

State: fixed.

Found by a model that tested [the new search for jobs](../finding-a-job.md), which brought it in.

**How it showed.** A job with a real-time priority ran an inner `run` under `runuser`. Every `fablock` process was killed, and the work ran on beside the outer lock's next owner.

**Cause.** Such a process has no timer slack, and `runuser` had reset its limit. The inner `run` took "I cannot tell" for "a copy", and dropped the list.

**Fix.** It then goes by the process group, as a revoker does.

**Test.** `test_real_time_nested_run_drops_outer_job`, which failed before.

**Since 0.4.** [The timer slack is no mark](../proving-that-a-job-ended.md), so the test is deleted. `test_cgroup_ends_work_that_has_lost_all_else` covers nested runs.
