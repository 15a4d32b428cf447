# su-hides-job-from-revoker

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** Both processes of `fablock run pool x -- runuser -u nobody -- job` were killed. The next `run` started beside the old job after 0.1 s.

**Cause.** A job's only mark was a resource limit, which `pam_limits` resets, and which a nested `run` replaces with its own. "Nobody has the mark" was taken for "the job has gone".

**Fix.** The mark is in the command's environment too, in a list that a nested `run` adds to. Whoever may signal a process can nearly always read that. At first it counted
[only in the job's process group](finished-run-kills-queued-job.md), which `su -c` leaves. Now [a tag in the timer slack](../finding-a-job.md) vouches for it, in any group.

A login clears the environment too, so its work is found only through `su` itself. The keeper's death used to kill that, to no purpose, since the work is its child. A command whose first word is `su` or `runuser` now lives on until a revoker comes.
We expected the same fault of Debian 12's `sudo`, but as root it passed before the change too, and is left as it was.

| Other option | Why not |
|---|---|
| A marked process between keeper and command, which adopts orphans | The keeper would no longer be the command's parent, as the manual says it is. `killall fablock` would take it too |
| The keeper marks descendants again at each look | It needs the right to, and leaves a second after each `su` |
| An inherited descriptor | `sudo` and most libraries close it |
| A cgroup | The one complete way, but an ordinary user may seldom make one |

**What was left.** The tag alone is too short to kill by. So work under `su -` or `sudo` is missed once it has no marked ancestor: a daemon, what is forked just as the ancestor is killed, or the child of a `su` that the command became by `exec`. A revoker without `CAP_SYS_NICE` cannot read the tag, and goes by the
process group as before.

**Tests.** `test_su_hides_job_from_revoker`, `test_su_command_hides_job_from_revoker` and `test_login_command_hides_job_from_revoker` with the real programs, and `test_run_under_su_hides_outer_job`. The expected failures are `test_login_shell_hides_job_from_revoker` and
`test_confined_containers_first_process_hides_job`.

**Cost.** The command's timer slack changes by under 5 µs.

**Since 0.4.** A lock is freed [only on the kernel's word](../proving-that-a-job-ended.md), and the variable, the timer slack and the special case of `su` are gone. Both expected failures pass, and `test_job_proofs.py` tests the rule. Work that also leaves its cgroup and closes the descriptor remains, as a limit.
