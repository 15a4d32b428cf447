# Proving that a job has ended

## The problem

If both processes of `fablock run` are killed, a peer must end the command before it frees the lock. Until 0.3 it [searched `/proc` for marks](finding-a-job.md), and took two empty searches for the end of the job.
Four rounds of testers each found a wrapper that hid work from the search, or a stranger that the search took in, and each fix added a mark: a limit, a variable, a second limit, the timer slack, the process group,
and a parser for the options of `su`. Three wrong answers were still open, each with a failing test:

- Work under `su -` or `sudo` ran on beside the next owner.
- So did work whose limits were reset, for a revoker without `CAP_SYS_NICE`.
- That revoker killed a queue's work which only had a copy of the environment.

A process can shed anything that it is given, so no list of marks converges. The mistake was to treat "I found nothing" as "there is nothing".

## The rule

A search may kill, but only the kernel may say that the job has ended. With no such word the lock stays held, the seat says so, and an operator decides.

A review of 0.3 tried three means on a daemon under `setsid`, `env -i` and `su -`. These figures are from its prototypes.

| Means | As root | As an ordinary user |
|---|---|---|
| `cgroup.kill` | It emptied the group in under 1 ms, even of a respawning program | It needs a delegated group, and then kills root's processes too |
| A PID namespace | The daemon died in 1 ms, with no revoker | It needs a user namespace, which rules out `sudo` |
| An inherited, locked descriptor | It survived `su -` and a move to another cgroup. Python's `subprocess` closed it | It needs no privilege |

Neither the cgroup nor the descriptor is proof alone, since `pam_systemd` moves a login out of its cgroup and `sudo` closes descriptors. So proof takes both. The namespace is proof alone, but changes what the command
sees, so it is the option `--pid-namespace`. [finding-a-job.md](finding-a-job.md) had dismissed all three on paper, for needing privilege or being incomplete. What it missed is that a means may be absent, if its absence is reported.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the descriptor locks | One byte of `/proc/self/ns/pid`, at the job's mark. Every process of the namespace can open that file, it needs no right, and nothing is left to delete | The cgroup's folder, as the review proposed. Once systemd has removed the folder nobody can ask about the lock, which is just when it matters, and a job with no cgroup has no folder. A file in `/tmp` can be deleted or private |
| Which cgroup is watched | The one in which the command started. A peer kills it only if it is labelled with the job's mark. So the job's own group and the unit's are one case | A flag in the seat, which anyone who may write the region could set, to have a stranger's group killed |
| How a peer finds it | By its id, in a walk of the hierarchy. A group that is missing has ended only if the walk was whole and passed the top of the keeper's view | A path does not fit in the seat, and differs between cgroup namespaces. A handle needs `CAP_DAC_READ_SEARCH` |
| How the command gets there | `clone3` with `CLONE_INTO_CGROUP`, so the group is made before the region is opened, and labelled later | Writing to `cgroup.procs`. We expected that to wait some 10 ms for the other processors, and were wrong here: it took 0.25 ms. Birth in the group stayed, since it takes no machine-wide lock for writing |
| Where the record is | The seven idle words of the seat's claim line | A sixth line for each seat would move every address of the region |
| How other hosts heed a doubt | A word that stays until the life ends | A beat on the dead keeper's behalf. A reboot would clear it for nothing, but so would the exit of the one peer that knew, and a cron job's try lasts for a second |
| Work outside the cgroup that has the descriptor | It is killed, once the cheaper search has found nobody | Waiting for it would leave every `su` under systemd to an operator, and `revoke` could not find an inner `run`'s work where there is no cgroup |
| Freezing | SIGSTOP as before, and `cgroup.freeze` too if a signal is refused, as under `sudo` | The cgroup alone would be simpler, and would hide the stop from `script`. But a job with no cgroup still needs the signals, and we wanted one behaviour for both |
| The namespace's first process | The command's parent, which reports its status over a socket | Its sibling, which keeps the command the keeper's child. But a namespace does not end until all its processes are collected, so a paused keeper or a container with no reaper would block even `revoke` |

Two cases came up only when we asked which common failures would now need an operator.

- **A server's outage.** The keeper kills its frozen job at SIGTERM, sees that it has no child left, and cannot tell the region. With no cgroup, that single fault would have held the lock for good. So it leaves a file in the state folder.
- **A container that restarts** often gets the old namespace's number, and so passes for the same kernel, with other cgroups. The record has the start time of the namespace's first process, and another start time proves the end.

A keeper that is killed while it waits has no record, and needs no proof.

## What a tester broke

A model that had not written the rule broke it in four ways, and a fifth was known. None needed a new mark.

| How it broke | Chosen | Rejected, and why |
|---|---|---|
| [A peer inside the job](bugs/peer-inside-job-dies-without-doubt.md) killed itself before it wrote its doubt | Such a peer can never have proof, so it writes the doubt before it kills anything. The price is that other hosts now wait for this host's next peer, even if the job did end | Writing it only on a refused signal takes an empty search for proof again. Every peer writing it first would add a write and a passing alarm to each takeover |
| [A clone](bugs/namesake-machine-overrides-doubt.md) passed for the same machine after a reboot | Another boot proves nothing, and the machine's name left the record. The price is that a doubt outlasts a reboot | Adding the host label, or a file in the state folder, only makes the guess better: a clone or a shared home has those too |
| [The front](bugs/front-kills-strangers-orphan.md) adopted and killed a helper's orphan | Only a process that had no child before the job may adopt. A front that has one puts a reaper above the keeper | Sparing orphans with no mark would spare work under `sudo` too. A reaper for every run would cost each a process |
| [A late joiner](bugs/late-joiner-wipes-dead-keepers-record.md) wiped the record, and no record meant no command | The fact that there was a record is in the occupant line, which has one writer. A wiped record counts as a doubt on every host. It costs one more read before the command starts, which was not timed | Having waiters write "no command" in the same line would make each wipe of theirs an operator's work. The beat has no spare bit |
| [An outer run](bugs/nested-run-stuck-without-cgroup.md) killed both processes of an inner one | It has the kernel's word for the inner job too, so it leaves word for each keeper that it kills, whose token shows in the keeper's `RLIMIT_RSS` | Waiting for the inner keeper would put a clock into the kill. A token in the environment can be copied to work outside the tree. Our first try noted the tokens in memory, and failed 3 of 54 runs of the test with three levels: the middle keeper collected the innermost, and was killed before it left word. So a dead keeper now stays uncollected until then |

## Work that cannot be frozen

Another host takes over from a silent keeper with no proof, on one assumption: a keeper that is alive has frozen its job by then. That is false for work under `sudo` with no cgroup. It is also false for work that `pam_systemd` has moved
out of the cgroup, which the known issue had missed. A keeper that is cut off can tell nobody, so it must speak beforehand. It now walks its tree at each confirmation, and sets a flag in its record at the first process that refuses signal 0 and
is not in the job's cgroup. With that flag its silence proves nothing, and the rule above holds the lock.

| Option | Verdict |
|---|---|
| Set the flag when such work is seen, for the rest of the job | Chosen |
| Clear it when that work ends | A script that calls `sudo` in a loop would be unguarded between the calls |
| Set it from the start for every job of an ordinary user | It is the only complete rule. But then no such job, with or without `sudo`, would be taken over from a dead machine, which is what `run` is for |
| `PR_SET_NO_NEW_PRIVS`, or holding each `execve` by `ptrace` or seccomp until the flag has landed | For an ordinary user each of them makes `sudo` fail. `--pid-namespace` offers that already |

One part cannot be fixed. Take two runs of a job that has shown no such work. In one the machine dies at some moment. In the other its link breaks at that moment, and the job calls `sudo` before the keeper can know. The region holds the same bytes in both for
ever, so a peer that takes over in the first takes over in the second. The keeper could keep them apart only by holding up the job's `execve`, and Linux lets no ordinary user do that to a setuid program without taking its privilege away.
The window runs from the keeper's last look before the cut until the freeze, which is at most five eighths of the lease.

## Cost

These are medians of 100 runs of `fablock run pool job -- echo`, in milliseconds, on a region in memory with the variants taking turns. Each cell has three rounds, on a busy 32-core machine.

| Load average | Until | 0.3 | With the cgroup and the descriptor | With `--pid-namespace` |
|---|---|---|---|---|
| 28 | The command's output | 12.6, 12.6, 12.1 | 13.3, 13.2, 12.4 | 23.8, 23.8, 22.8 |
| 28 | The exit of `run` | 18.0, 17.8, 16.9 | 19.5, 19.2, 18.1 | 30.9, 31.2, 29.7 |
| 59 | The command's output | 22.4, 21.9, 17.6 | 21.8, 20.0, 17.7 | 29.2, 28.9, 23.4 |
| 59 | The exit of `run` | 28.1, 27.7, 23.2 | 28.5, 26.7, 23.5 | 38.9, 36.9, 31.5 |

So the default costs about 0.5 ms at the start and 1.4 ms in all. Through a word server it also waits for one more write, the record, which was not timed. In the first two rows `--pid-namespace` found the command's process
number by a scan of `/proc`. In the last two the kernel gives it with a message.

Takeovers should be quicker where `/proc` is crowded, since no search reads an environment or a timer slack. That was not timed.

## What is left

[A reaper for every job](outliving-the-keeper.md) has since narrowed the first two of these, and [`sudo` now needs an option](bugs/sudo-work-runs-beside-next-owner.md).

- Work that leaves the cgroup, closes the descriptor, has its limit reset and loses its ancestors is invisible: `test_work_leaves_cgroup_and_closes_descriptor`.
- With no peer on the job's host, other hosts cannot tell an orphan from a dead machine, from which they must take over: `test_other_host_takes_over_from_unseen_orphan`.

`--pid-namespace` closes both. Besides those:

- A job that 0.3 started has no record, and looks like a waiter. It is killed by its limit, and its lock is freed as it was then. Otherwise one dead job would have blocked the region's migration.
- A dead keeper's record that a late joiner has wiped names no cgroup any more. The job is killed only by its limit and its descriptor, and the lock waits for an operator.
- The keeper still gives its own helpers, such as a fence command, a soft `RLIMIT_RSS`. That is an exact mark by which they are spared, and nothing is killed by it.
- Not run: real systemd, `pam_systemd`, `sudo`, Docker, and cgroup version 2 mounted alone at `/sys/fs/cgroup`. The tests stand in for them with cgroups, namespaces and a setuid program of their own.
