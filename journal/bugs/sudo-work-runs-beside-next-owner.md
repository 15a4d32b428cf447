# sudo-work-runs-beside-next-owner

State: fixed.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** An ordinary user's `run` was cut off, and its script then came to a step under `sudo`. The keeper could not freeze that step, and it ran all through the next owner's command.

**Cause.** The keeper told other hosts of such work only once it had seen some, which is too late after a cut.

**Fix.** An ordinary user's command runs under `PR_SET_NO_NEW_PRIVS`, and so can start no such work. `--allow-sudo` lifts that, and sets the flag before the command starts.

**Tests.** `test_command_gains_no_privileges_unless_it_is_allowed` and `test_sudo_work_runs_beside_next_owner`. On 0.4 the second fails only because the option is unknown.

**Cost.** A job that needs any setuid or setgid program, or one with file capabilities, must add the option. That includes most `sendmail`s. The lock of such a job waits for an operator when its machine dies, even if the job had not yet used its privileges.

**What we had got wrong.** [The proof that this cannot be fixed](../proving-that-a-job-ended.md#work-that-cannot-be-frozen) is sound, but it assumed that `run` must guess whether a job will use `sudo`. The user knows.

**What is left.** A `run` that has `CAP_SETUID` and lacks `CAP_KILL` can start such work with no setuid program. It has only the keeper's looks, as before. Work that a daemon does for the job, as with `docker run`, was never a part of it.
