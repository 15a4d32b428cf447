# continued-frozen-job-runs-when-keeper-is-killed

State: fixed.

Found by a model that tried to break the fixes of `run`.

**How it showed.** A frozen job with no cgroup got SIGCONT. When the keeper was later killed, the job wrote once more under the next owner.

**Cause.** SIGCONT ends the stop, so that only `ptrace` holds the job, and the keeper's death lets go of it before the reaper has killed it.

**Fix.** A held thread has `PTRACE_O_EXITKILL`, so the kernel kills it when the keeper dies. The thaw takes the option back first.

**Wrong guesses.** We had meant to send SIGSTOP again at each look, which leaves the time until the next look. Asking for the option in `PTRACE_SEIZE` would kill sound jobs: it can be taken back only from a thread that has stopped, and a parent in `vfork` may never have. So it is set once the thread has stopped.

**Test.** `test_continued_frozen_job_runs_when_keeper_is_killed`.

**Cost.** Two more system calls for each thread in a freeze.

**The attempt to break it.** A tester found nothing in `run` with 180 pauses of the server and 16 kills of the reaper. It did not kill the reaper and the keeper together.
