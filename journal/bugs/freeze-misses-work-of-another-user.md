# freeze-misses-work-of-another-user

State: fixed.

Found by a model, by reading, while it gave jobs [a cgroup](../proving-that-a-job-ended.md).

**How it showed.** An ordinary user's command had a process of another user, as under `sudo`. The region stopped answering, and that process ran on while the lock was in doubt.

**Cause.** The freeze was made of signals, and took a refused one for nothing.

**Fix.** If one is refused, the keeper freezes the job's cgroup as well. It kills through the cgroup too.

With no cgroup, or outside it, nothing can stop such a process. So the keeper says in its seat that it has seen one, and other hosts then hold the lock however long it is silent.

**What was left.** The keeper could not tell of work that starts after the cut. That became [sudo-work-runs-beside-next-owner](sudo-work-runs-beside-next-owner.md).

**Tests.** `test_freeze_misses_work_of_another_user` and `test_work_that_cannot_be_frozen_keeps_the_lock`.
