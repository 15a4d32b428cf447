# nested-job-outlives-lock

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** All the processes of two nested runs were killed, and the inner command ran on beside the next owner of the outer lock. That took `timeout` as the command, or a container whose first process is the script that started `run`. The release has it too.

**Cause.** Since [finished-run-kills-queued-job](finished-run-kills-queued-job.md), the environment's mark counted only in `run`'s own process group, and only if the parent was outside that group. `timeout` makes a group of its own, and a container's first process adopts the orphans from inside it.

**Fix.** The environment's list of jobs now counts if the process has the limit of the last job in it, which no copy brings along. An inner `run` also moves the outer mark to a second idle limit, so one level needs no environment.
See [finding-a-job.md](../finding-a-job.md).

**Tests.** `test_timeout_hides_nested_job`, `test_containers_first_process_hides_job` and `test_nested_job_outlives_lock`. Each failed before.

**Cost.** The inner command's `ulimit -m` shows a huge number. Three nested runs with `env -i` inside still hide the command from the outermost.

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
