# freeze-misses-work-of-another-user

State: fixed where `run` can make a cgroup.

Found by a model, by reading, while it gave jobs [a cgroup](../proving-that-a-job-ended.md).

**How it showed.** An ordinary user's command had a process of another user, as under `sudo`. The region stopped answering, and that process ran on while the lock was in doubt.

**Cause.** The freeze was made of signals, and took a refused one for nothing.

**Fix.** If one is refused, the keeper freezes the job's cgroup as well. It kills through the cgroup too.

**What is left.** With no cgroup nothing can stop such a process. A peer of its host then finds no proof and holds the lock, but another host takes over if there is none.

**Test.** `test_freeze_misses_work_of_another_user`.
