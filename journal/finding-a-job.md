# Finding a job whose keeper is dead

This is the search of 0.3. It was replaced by [proof from the kernel](proving-that-a-job-ended.md), and of its marks only the exact `RLIMIT_LOCKS` remains. Commit 354f4fdc has its code, in `src/platform/job.cpp`.

A limit is inherited and cannot be copied, but it holds one mark, and `su` resets it. An environment holds any number and survives `su`, but a queue can copy it. The process group was a poor way to tell a copy: it
[missed the job's processes](bugs/nested-job-outlives-lock.md) and [took in strangers](bugs/revoker-kills-orphaned-queued-work.md).

The rule was: **the environment lists a process's jobs, and the list counts only if the process has inherited something of the last one.** That is the job's limit. If the limit is no job's, it is a tag in the timer slack, one of 3,999.
A `run` applies the rule to itself before it adds to a list.

A stranger is taken in only if it has a copy of the list, is under some other `run`, has had its limits reset, and the two tags are equal.

## What else is inherited

Debian 12's `su -` was run with all sixteen limits changed. It reset every one that has room for a mark, and kept the timer slack and the core dump filter.

| Mark | Why not |
|---|---|
| A descriptor | It survives `su -` and nests, but not `sudo` or Python's `subprocess`. And the command is tested to have no descriptor but its streams |
| A bit of `coredump_filter` | Anybody can read it, but one bit cannot tell this job from the job that a queue runs under |
| The tag alone, for `su -` | Twelve bits would kill a bystander now and then. Enough bits would make the command's sleeps seconds late |
| Ignored signals, `oom_score_adj`, the I/O priority | Each changes what the command does |
| No `PR_SET_PDEATHSIG`, so that `su` lives on as a marked ancestor | With no peer on the host, even a plain command would then run on. It is done only where the command's first word is `su` or `runuser` |
| A third process that adopts the orphans | It would outlive `killall fablock`, but the keeper would no longer be the front's child or else the command's parent, and what kills all three leaves the same hole |
| A cgroup or a namespace | It needs privilege, and changes what the command sees |

None of these was built then. So [`su -` and `sudo`](bugs/su-hides-job-from-revoker.md) could still hide a part of a job.

## Without CAP_SYS_NICE

Reading another's timer slack takes that right. A revoker that lacks it falls back on the process group, for processes that have no job's limit. Nested runs do not need it.
