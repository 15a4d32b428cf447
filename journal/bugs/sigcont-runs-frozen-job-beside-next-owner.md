# sigcont-runs-frozen-job-beside-next-owner

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** `timeout 9 fablock run` was cut off and frozen, and another host took over. Then `timeout` sent SIGTERM and SIGCONT to the process group. The job ran for about 10 ms, and its handler saved old state over the next owner's.

**Cause.** The freeze was a SIGSTOP, which anybody's SIGCONT ends. A job that Ctrl-Z had stopped before the cut was not frozen at all, and ran at the next `fg`.

**Fix.** After the stops, the keeper always freezes the job's cgroup. It seizes each thread that is in no such cgroup with `ptrace`, as an ancestor may by default. No SIGCONT ends either. A SIGCONT that comes for `run` during a freeze is passed on at the thaw.

**Tests.** `test_sigcont_runs_frozen_job_beside_next_owner`, with and without a cgroup, for a running job and a stopped one.

**Cost.** No debugger can attach to a frozen job that has no cgroup. A seccomp filter that kills for `ptrace` would kill such a job's keeper at a freeze, and the reaper would then end the job. That was not run.

**Options.** The cgroup alone would have passed the finder's script, which runs as root. But an ordinary user in a shell has no cgroup, and is the likeliest to use `timeout` and `fg`. A process group of the command's own would have broken the terminal's job control.

**What is left.** With no cgroup, a process that may not be traced has only SIGSTOP: one that is not dumpable, one that is traced already, or any under Yama's scopes 2 and 3. Linux gives an ordinary user no third way to stop a process.
