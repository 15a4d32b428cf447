# nested-job-outlives-lock

State: open.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** All the processes of two nested runs were killed, and the inner command ran on beside the next owner of the outer lock. That took `timeout` as the command, or a container whose first process is the script that started `run`. The release has it too.

**Cause.** Since [finished-run-kills-queued-job](finished-run-kills-queued-job.md), the environment's mark counts only in `run`'s own process group, and only if the parent is outside that group. `timeout` makes a group of its own, and a container's first process adopts the orphans from inside it.

**What is left to try.** A mark that nests, in place of one limit that the inner run replaces. No fix was tried.

**Tests.** `test_timeout_hides_nested_job` and `test_containers_first_process_hides_job`, expected failures.
