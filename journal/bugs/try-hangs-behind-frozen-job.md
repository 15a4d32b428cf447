# try-hangs-behind-frozen-job

State: fixed.

Found by a model that tested `run` and the clients. The fix of [cron-job-never-frees-dead-holder](cron-job-never-frees-dead-holder.md) brought it in.

**How it showed.** A job was suspended past its lease by the freezer of cgroup version 1. Every later `run -n` on that host hung and kept its seat, until the region had none left.

**Cause.** A try kills a silent holder's job before it revokes it, and waited without limit for the job to go. SIGKILL does nothing to such a process until the thaw. `fablock revoke` had the same wait, whatever its `-w`. So had
the thread that serves other hosts' requests on `direct`, which then served no others.

**Fix.** Ending a job takes a deadline, and has a third outcome: it *lingers*. Then nobody on that host revokes it, since a write that it has begun may still land. The try gives up, and `revoke` exits with 75 and says why.

**Test.** `test_try_hangs_behind_frozen_job`.

**Cost.** Such a try takes about two seconds.
