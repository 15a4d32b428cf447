# Keeping a command from outliving its lock

flock(1) has it easy: the command inherits the descriptor, so the lock lasts as long as any process that could
use it. Our lock is lost when a peer falls silent, and revocation fences the region and nothing else. A command
that goes on writing files after that is a second owner.

## Options

Only the last was built. The others fell on paper.

| Design | Why not |
|---|---|
| One process holds the lock, and the command has `PR_SET_PDEATHSIG` | Misses grandchildren, and does nothing for SIGSTOP |
| The same, with the command in its own process group to be killed as one | Daemons leave the group, and a pipeline loses the terminal |
| The user's process holds the lock, and a watchdog kills the command | A neighbour revokes an exited process at once, so the kill races the next grant |
| A PID namespace or a cgroup | Needs privilege, and a namespace changes what the command sees |
| A keeper holds the lock, and the user's process only relays signals | Chosen |

With the keeper, the common blows (`kill -9`, `kill -STOP`, to the process or its group) no longer touch the
peer. It kills the tree, reaps it, and only then gives the lock up, so no clock is involved. It is a subreaper,
so nothing leaves the tree.

Details that took thought:

- The seat shows the front's process number, because that is what `$!` gives. Neighbours watch the keeper.
- The command's process is forked before the region is opened and waits on a socket. It inherits no mapping,
  and whether a signal cancels the wait needs no table: it does if the waiting child dies of it.
- A stopped front could have kept its lock, as with flock(1). But a paused holder is revoked everywhere else in
  this system, so SIGSTOP loses the lock, and only the terminal's catchable stops keep it.
- A peer that is cut off cannot learn of its revocation. Killing the command on doubt would turn every pause of
  a server into a failed job, so it is frozen instead.
- A revoked table rejoins its seat and, on leaving, replaces the seat's record of why it was revoked. `run`
  would have erased the reason within milliseconds every time. Hence `OpenOptions::rejoin`.
- `/proc/PID/task/TID/children` was the plan for walking the tree. The development kernel does not have it, so
  the walk reads every `/proc/PID/stat`.

## Overlaps, measured

`bench/command/overlap.py` has a grandchild write to a file without pause, strikes, and counts the trials in
which it still wrote after the next owner had. Mapped region, 50 ms dead-after, 100 trials each, on a 32-core
VM with a load average of about 20:

| Blow | Next owner is `run` | Next owner is `append` |
|---|---|---|
| SIGKILL to `fablock run` | 0 | 0 |
| SIGSTOP to `fablock run` | 0 | 0 |
| SIGKILL to the keeper | 0 | 0 |
| `fablock revoke` | 0 | 98 |

A revocation from outside hands the lock on faster than a keeper that looks every 2 ms can kill. The 0 beside the 98
comes from a pause: a `run` that had to wait and is told dirty sleeps up to 50 ms before it starts its command. The
library does not pause, since its writes are fenced and reclaiming quickly is a promise.

## Asking the keeper first

Having `revoke` ask the keeper was first dismissed, because a signal reaches one machine only. But the keeper already
goes to the region every 2 ms, and that trip can carry a read. A seat's claim line is idle during a life, and a late
write to it is harmless by design, so it holds the request and the format is unchanged. The keeper kills its tree and
then revokes itself. Measured as above, at a load average of 40, with `append` as the next owner: 99 overlaps in 100
trials before, and 0 after.

A keeper that does not answer in a second is revoked anyway, since ending a stuck peer is what `revoke` is for. That,
and a keeper starved for the dead-after time, is what remains, and only the epoch can fence it. A keeper that is still
waiting for its lock does not read the request, so revoking one takes the whole second.

## A lease, and a mark on the job

With the region's 50 ms, a throttled container lost its lock in every trial, and at half a processor its command wrote
beside the next owner. So `run` takes 10 s, checks four times a second, and no longer pauses before a dirty start.

That leaves the blows that strike both processes. The revoker must then find a tree whose parents are gone:

| Mark, on paper | Why not |
|---|---|
| A third watchdog process | Whatever strikes two strikes three |
| A cgroup or a PID namespace | Needs privilege |
| A variable in the environment | `env -i` and many daemons drop it |
| An inherited descriptor | Most programs that start others close it |
| The soft `RLIMIT_LOCKS` | Chosen. The kernel ignores it, hands it down, and shows it for one system call |

With it, `overlap.py` found no overlap in 30 trials of each of its six blows and both next owners, at a load average over
100. Of 200 `run ... sleep 2` on 8 cores, none was killed.

The mark proved too easy to lose, and the cgroup and the descriptor came back: see [proving-that-a-job-ended.md](proving-that-a-job-ended.md).

A waiting `run` used 3.9% of a core in the lock's naps of 1 ms. The keeper now stretches them a hundredfold, which adds
about a tenth of the last hold, and at most 100 ms, to a hand-over. On that crowded VM a `run` then takes 0.17% idle and
0.19% waiting, and over loopback 0.4% and 0.8%. Most of that is the heartbeat.

## One signal, once

A signal to the process group reached the command twice, directly and through the front. Nothing in `siginfo_t` says that
a group was meant. A group of its own for the command would cost it the terminal in a pipeline. So an idle process stands
in the group, and the front asks whether it has had the signal too. It has another name, or `killall fablock` would pass
for a signal to the group and never reach the command.

## What the tests found

The Ctrl-Z test hung at first. The fault was the test's: it took the job's name in the shell's "Stopped" line
for the echo of `fg`, and typed Ctrl-D while the shell still had the terminal in raw mode.

Ctrl-C on a waiting `run` once left the domain dirty, over a word server. The keeper had cancelled its wait by
revoking its own life, which leaves the request standing, and a grant to a revoked life counts as a death inside
the domain. Now the wait is interrupted, so the request is withdrawn as on any timeout. Revoking remains for
when the fabric does not answer.

Under the sanitizers, a killed `fablock run` once left its domain clean. That too was the test's: it closed the
command's input just after the kill, and `cat` succeeded before the slowed front had finished dying.
