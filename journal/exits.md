# Learning of a neighbour's death

## The problem

A killed holder's domains wait for its revocation. Silence takes 50 ms, but a peer on the same host can know sooner. The
first version waited on a pidfd. With 64 real processes the median from SIGKILL to the next grant was still 7 ms, against
0.08 ms in the simulator. The kernel signals a pidfd only after it has unmapped the process, and a peer has thousands of
the region's pages mapped. A larger working set would only make that slower.

## Options

| Option | Verdict |
|---|---|
| Poll from the watching thread every millisecond | A thousand more wake-ups a second on the workers' cores. Not built |
| At each beat, read the neighbour's `/proc/PID/task/TID/statm`. A dying thread drops its address space first | The second attempt. The median fell from 6.8–7.3 ms to 1.8–2.1, and heartbeats rose from 0.58–0.63% of a core to 0.71–0.81. With one fault a second the worst kills of three runs took 3.1, 4.2 and 10.8 ms, against a target of 10. Deleted |
| A robust futex, which the kernel releases before it unmaps | The third attempt, and kept |
| A pidfd for a thread | It needs Linux 6.9, and two threads, since the last to die does the unmapping. Not built |
| A priority-inheriting futex that names the neighbour's thread | It needs no shared memory, but nothing can call off the wait. Not built |

The futex needs a word that the two share. A word of the region would be an atomic on the fabric, and a word server has
none to map. A named file would outlive a killed peer. A System V segment can be marked for removal at once and still be
attached by its number, which fits where the occupant's line had the thread's. The watcher checks who made the segment,
and maps it read-only. For another user or IPC namespace the pidfd remains. A peer killed in the few system calls between
making the segment and marking it leaves 40 bytes behind.

Two runs of each, in turn, with four kills a second for 12 s, on a 32-core AMD EPYC VM:

| | Median, ms | The three worst, ms | Heartbeats with no faults, one run |
|---|---|---|---|
| The read at each beat | 2.7, 2.0 | 9.6, 5.4, 4.0 and 7.7, 3.9, 3.7 | 0.88% |
| The robust futex | 0.9, 0.9 | 8.3, 6.0, 5.4 and 7.1, 6.3, 2.0 | 0.67% |

## Where the worst cases go

We expected the futex to cure the worst case, and it moved mostly the median. So each step printed its time, beside
`perf record` of the scheduler's events. A usual kill is heard of at 0.2 ms, revoked at 0.4, repaired at 0.5 and granted by
0.9; the victim is reaped at 7 or 8. The slow ones that we traced had a needed thread off its core:

| Who waited | Behind | Seen |
|---|---|---|
| The watching thread | The victim's last thread, which unmaps for 5 ms without a break. The watcher was woken at 0.2 ms on that very core | Heard of at 4.6 and 5.1 ms |
| The repair's heir, pinned to its core | Probably the same thread, which ran from 0.3 to 5.5 ms in one such case | Repaired at 0.5 ms, granted at 5.9 to 9.5 |
| The repairer | Another peer's sweep of all the domains, which ran from 2.4 to 8.4 ms | Repaired at 8.4 ms |

For the first, the watching thread now asks for the shortest time slice, so that the scheduler picks it first. For the
third we made the sweep yield every 300 µs. In six runs of each at five kills a second, 10 of 200 kills took over 3 ms with
the yields and 11 of 193 without, so they were not kept. For the second we have nothing: a grant names one waiter.

On the final code, with one fault a second, the worst kills of three runs took 0.6, 1.0 and 1.4 ms. Those runs have only
about ten such kills each. An earlier three, with waiters that [held back](busy-hosts.md), gave 1.6, 5.0 and 7.8. Of the
193 kills above, also with holding back and with some steal, two missed the 10 ms, at 16 and 54. We did not trace those.

## A worst case that was no bug

The worst time stayed at about 50 ms in nearly every run, under every option. We blamed slow unmapping and then a lost
watch. The simulator had it too with the same seed, and its history showed the neighbour being killed or paused 0.25 ms
after the victim, by a fault aimed at revokers. No peer of the host had survived after all. The benchmark now counts such
a kill as a lost host, and the table of worst cases above leaves out the one in each run.

## A stopped peer that had "exited"

A test once found a stopped peer revoked as `exited`. We repeated it 5,163 times and saw that twice, within the same 55 ms in two
unrelated runs. Both processes had really ended, one of them by a SIGHUP that no part of the test sends. The test now says so if its victim has died.
It came once more, just as the shell that had put the tests in the background ended. A stopped `sleep`, left behind in the same way,
died of SIGHUP too. So the signal comes from outside the library, and the tests should run in the foreground.
