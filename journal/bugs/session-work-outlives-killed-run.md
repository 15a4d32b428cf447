# session-work-outlives-killed-run

State: fixed, unless the reaper too is killed within a second of the work's leaving.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** Work left the job's cgroup, closed its descriptors and reset its limits, as under `sudo` with `pam_systemd`. Both `fablock` processes were killed. A peer of the same host found the cgroup empty, and ran beside the work.

**Cause.** Once the job's ancestors were dead, it was known only by things that it could lose.

**Fix.** The reaper survives that kill, and ends the work as its ancestor. A peer takes no cgroup for proof while a reaper has yet to collect the dead keeper. A service manager kills the reaper too, so the keeper also records that it has seen work outside the cgroup, after which the cgroup's end proves nothing.

**Tests.** `test_session_work_outlives_killed_run`, `test_neighbour_leaves_a_job_to_its_reaper` and `test_empty_cgroup_is_no_proof_once_work_has_left_it`.

**Cost.** A job that has had such work waits for `fablock revoke` if all three processes are killed. The keeper reads one more file of `/proc` for each of the job's processes at each look. The record has a new flag.

**A wrong first idea.** The flag was to go beside the other one, in the number of the namespace's first process. A peer of 0.4 would have read a process that does not exist there, and taken that for proof. It is in the id of the top cgroup, where it only makes such a peer more careful.

**What is left.** `test_work_leaves_cgroup_and_closes_descriptor` now moves the work after the keeper's last look and kills all three. It is still an expected failure.
