# restore-leaves-command-running

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After `fablock restore URL`, the next `run` started while the old command was still writing.

**Cause.** The restore revoked every life and wiped the seats, which are all that names a job.

**Fix.** `end_old_jobs` runs between the two. It does not run for a copy, nor for servers that refuse to show their table, which may have
one: a copy's seats name the original's jobs.

**Test.** `test_restore_leaves_command_running`, served and by path.

**Cost.** A scan of `/proc` or three for each job. Commands on other hosts still end only when their keepers hear.
