# Outliving the keeper

## The problem

[A job's end is proved by the kernel](proving-that-a-job-ended.md), but only to a peer of the job's host. When both processes of `fablock run` were killed, as one `killall -9 fablock` does, three cases on real processes showed
[an overlap with another host](bugs/other-host-takes-over-beside-orphans.md), [an overlap with work under sudo](bugs/session-work-outlives-killed-run.md) and [a lock that nobody freed](bugs/killed-run-with-no-cgroup-keeps-lock.md).
`--pid-namespace` closed all three, and was off.

## Options

| Option | Verdict |
|---|---|
| A PID namespace by default | It is the only complete fix, and we rejected it without running it. A job could no longer join a `direct` region. Its mounts would not reach the machine. A number that it reads from a pid file, or writes to one, would name another process, with no error. An ordinary user would also get a user namespace, in which root's files belong to nobody. Containers often allow neither, so a second means would be needed anyway |
| A watchdog beside the command, which writes `cgroup.kill` | It misses work that has left the cgroup, and does nothing where there is none |
| Tracing the whole job with `PTRACE_O_EXITKILL` | The kernel would do the killing. But no debugger or leak checker would work in a job, and every signal would pass through the keeper |
| A reaper above every keeper, under another name | Chosen. An ancestor that adopts orphans loses no work, and needs no privilege. The reaper existed already for a front with children of its own, so this deletes a special case |

The reaper starts the program again through the dynamic loader, as the witness does, since `killall /usr/bin/fablock` and `start-stop-daemon --exec` go by the executable. It forks the keeper first, so the two start side by side.

Our first reaper stayed stopped for ever if it was stopped when its front died, and so ended no job. Every test passed, and we saw it only in a list of the processes that they had left. It now asks for SIGCONT at its parent's death:
`test_stopped_reaper_wakes_when_the_others_are_killed`.

## What cannot be fixed without the namespace

Take two runs of a job whose host has no other peer. In one the machine dies. In the other, every process of `run` is killed at that moment and the command's children are spared. The region holds the same bytes in both for ever,
and another host must take over in the first, so it takes over in the second. No code of ours runs on that host any more, so only the kernel could end the children. Linux ties the life of a whole tree to one process in two ways that we know of,
a PID namespace and a tracer, and each changes what an ordinary job can do. A fourth process would only add one to the number that must be killed.

So this is a choice between two harms, and `--pid-namespace` remains for jobs that can bear it. The kill must now go by three process numbers, or by `fuser -k` on the program's file, which the reaper still has mapped.

## Cost

These are medians of 100 runs of `fablock run pool job -- echo` on a region in memory, in milliseconds, with the two programs taking turns. The machine had 32 cores and a load average of 137.
The second program also has the other fixes of that day, so not all of the difference need be the reaper's.

| Until | 0.4 | With the reaper |
|---|---|---|
| The command's output | 21.2 | 24.2 |
| The exit of `run` | 29.7 | 35.6 |
