# killed-run-with-no-cgroup-keeps-lock

State: fixed, unless the reaper is killed as well.

Found by a model that held the product to its brief.

**How it showed.** A `run` that could make no cgroup lost both of its processes. Its command ended, and the lock waited for an operator.

**Cause.** With no cgroup and no ancestor, nothing could prove that the job had ended.

**Fix.** The reaper of [../outliving-the-keeper.md](../outliving-the-keeper.md) is such an ancestor, and frees the lock itself.

**Tests.** `test_killed_run_with_no_cgroup_keeps_lock`.

**Cost.** It costs nothing beyond the reaper.

**What is left.** If all three processes are killed there is still no proof, and the lock is held on purpose: `test_work_with_no_cgroup_is_killed_but_proves_nothing`.
