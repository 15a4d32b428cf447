# run-n-leaves-dead-neighbours-lock

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A job was killed whole. Every later `run -n` gave up, and left it unrevoked.

**Cause.** A keeper counts as exited only after two scans of `/proc` for its job, and leaving abandoned them.

**Fix.** Before it gives up, `run` ends the jobs of the neighbours that have exited, revokes them and tries once more. See also
[cron-job-never-frees-dead-holder](cron-job-never-frees-dead-holder.md).

**Test.** `test_run_n_leaves_dead_neighbours_lock`.

The finder's script was once inconclusive under load: a process vanished while it walked the job's tree. That was the command's own `touch`, by all signs, since the walk starts as soon as that has made its file. It then passed 51 times of 51 at a load of about 100.

**Cost.** A try that has revoked somebody waits up to a second more.
