# The plan

This round has four stages. **Stage 2 has been built, with the misses below, and stage 3 comes next.**

| Stage | What | State |
|---|---|---|
| 1 | Right answers, the seams, the benchmark, the office's model, and the lock's collapses | Done, apart from what is listed below |
| 2 | Stewards: the office and its journal, volatile lines, and a steward beside each leader. On memory: no allocation for each row, stewards, and one fence for a batch on `direct`. No healthy peer revoked, and reclaim that costs what the dead held. Following columns | Stewards are the default through servers. The headline's 20 ms is missed, and stewards on memory are off |
| 3 | Stewards: bytes and packets, and a run on separate machines. The large load and reads on memory. Failover. Sources, retention and added columns. Shared holds and spare seats | Next |
| 4 | Whatever target is still missed, the manual, a larger region, and the independent check | |

## What stage 1 built

| Work | Entry |
|---|---|
| The process is the owner of its guards | [fences.md](fences.md) |
| `run` takes only the kernel's word | [proving-that-a-job-ended.md](proving-that-a-job-ended.md) |
| A restore that would lose anything stops | [accepting-losses.md](accepting-losses.md), [founding-and-losses.md](founding-and-losses.md) |
| Two defences against rollbacks | [clock-floor.md](clock-floor.md), [clients-remember.md](clients-remember.md) |
| Format 4, and the room that later stages have in it | [format-4.md](format-4.md) |
| The seams | [submit-seam.md](submit-seam.md), [batches.md](batches.md), [server-seams.md](server-seams.md) |
| The tests | [test-loop.md](test-loop.md), [removals.md](removals.md), [changed-tests.md](changed-tests.md) |
| The benchmark, and the baseline, which is commit 6319fda3 | [faster-harness.md](faster-harness.md), [baseline.md](baseline.md) |
| The office on the real lock | [office-model.md](office-model.md) |
| The lock beside busy programs and under steal | [short-queues.md](short-queues.md) |
| The testers' finds | [checks-of-format-4.md](checks-of-format-4.md) |

## What stage 2 built

| Work | Entry |
|---|---|
| Passes and the journal, and what becomes of a row | [stewards.md](stewards.md), [fates.md](fates.md) |
| Senders | [tick.md](tick.md), [when-to-use-stewards.md](when-to-use-stewards.md), [row-queue.md](row-queue.md) |
| Servers, and the stewards beside them | [volatile-lines.md](volatile-lines.md), [steward-processes.md](steward-processes.md) |
| Reclaim that costs what the dead held | [footprints.md](footprints.md) |
| Batches on `direct`, and tests of its flushes | [direct-batches.md](direct-batches.md) |
| Following | [following.md](following.md) |

CI refused stage 1 for [a seat that nobody won](bugs/seat-that-nobody-won-stays-shut.md), so both stages go in together.

## Left over, in order

1. **The main job is bound by processor time,** about 57 µs a row at the headline load, which follows packets and wake-ups and not rows. Next: fewer thread hops in a sender, then one link for each host. 2 M/s on one disk also needs shared frames.
2. **Overload collapses.** With 45% steal, 2 M/s offered gave 117,000. The first second's p99 is 300 to 700 ms, while a sender takes the office and is relieved.
3. No run of 256 peers with 65,536 columns through servers has finished, and nobody has traced why. No run has had 1,024 real peers.
4. **Stewards on memory** were slower than visits in one run, and are off. So `fablock steward PATH` carries nothing. The queue still takes its mutex for each row.
5. A follower misses its 1 ms on memory and its 2% of a core. [following.md](following.md) has the next step.
6. Reclaim misses 250 ms when the dead held about 8,000 domains on one server. A heartbeat still allocates and takes short mutexes, and on `direct` 2 of 192 joiners died at a load average of 124.
7. `lock` misses 400,000 a second beside busy programs, and `lock` and `append` miss 20 ms under steal. Stage 2 did no work on them.
8. Rows for several columns, a dataset's `append` with a deadline, and truncations take the column from its steward. Often-locked columns, heavy datasets and blocking appends have not been timed with stewards.
9. 159 removals have no recorded catcher, up from 83. Seeds 1175 and 5040 of the stewards' search made no progress, apparently because the search's own steward leaves too soon. A `Fabric` wrapper that omits `own_stream()` silently makes volatile writes plain.

## The main job after stage 2

Stage 1's code and this in turn, with seeds 1 to 3 and a warm-up of 1 s, on a 32-core virtual machine that ran nothing else. Times are in ms.

| Load | Before | After |
|---|---|---|
| Headline through mirrors, 10 s: p50 | 54, 55, 46 | 13, 11, 11 |
| Its p99 | 151, 118, 281 | 22, 19, 66 |
| Its first second's p99; its longest sync; steal, % | 549, 225, 180; 44, 96, 103; 1.7, 0.3, 0.1 | 389, 520, 340; 19, 19, 52; 4.2, 0.5, 0.4 |
| Its processor time for a row, µs | 51, 48, 47 | 55, 58, 57 |
| `submit` on memory: p99 | 0.56, 0.22, 0.16 | 0.20, 0.18, 0.15 |
| Its first second's p99 | 1.3, 0.8, 0.5 | 3.7, 7.2, 3.5 |
| `lock` on memory: p99 | 0.14, 0.12, 0.10 | 0.14, 0.10, **5.9** |
| `lock` beside 32 busy programs, thousands a second; steal, % | 249, 125, 136; 4, 14, 13 | 143, 355, 112; 13, 0.2, 14 |
| The simulator's `lock`: p99, µs | 10.0, 10.0, 9.9 | 10.4, 10.6, 10.3 |
| Round trips for an idle append | 2 | 2 |

The run of `lock` with 5.9 ms had no steal, and was not traced. Nor was the slower first second on memory. These are single runs of the new code alone, through mirrors, and none had a violation:

| Load | Committed a second | p50, p99 | Steal, % |
|---|---|---|---|
| Headline, on a host that was short of cores: three runs | 393,000-399,000 | 74, 220; 39, 489; 38, 97 | 30, 27, 22 |
| Headline with two followers, 4 s | 399,000 | 11, 19; until visible, a p99 of 24 | 0.1 |
| Headline with a fault a second, 5 s | 393,000 | 11, 206 | 0.2 |
| 1 M/s, 4 s | 994,000 | 21, 55 | 1 |
| 2 M/s, 3 s | 117,000 | 4,700, 16,000 | 45 |
| 1.2 M/s from 8 peers, all on 7 cores, 4 s | 872,000 | 1,000, 1,700 | 0.1 |

Two models that had written none of it tested stage 2 on real processes, and made 15 finds. One recorded 3.6 million calls and 4,819 faults. They found rows that were doubled after a restore through a URL, two ways to reorder rows,
and four ways to get stuck. All of those are fixed, and the README has the two minor ones that remain. A region that stage 1's code made, which was never released, needs a restore.

The older recorders ran once, with seed 22, at a load average near 150. They showed no lost or doubled row, and fail on [the fences' rules](checks-of-format-4.md#the-older-recorders) as before. Reclaims through mirrors took up to 359 ms, and one standby was late.
In `mirrors-moves` every mirror of both stripes seemed silent for over 20 s. Four more runs of it held, and the cause is not known.

## What stage 1 cost

Commit 6319fda3 and this stage's code in turn, three times, on a 32-core virtual machine that ran nothing else. Times are p99s in ms.

| Row | Before | After |
|---|---|---|
| Accesses for an idle acquire, and again; round trips for an acquire and an append | 6, 2; 1, 2 | The same |
| The simulator's headline, µs | 9.92 | 9.92 |
| `submit`, idle | 0.14, 0.27, 0.22 | 11.5, 0.27, 0.14 |
| With a fault a second | 24, 0.42, 0.20 | 0.33, 0.19, 0.19 |
| Beside 32 busy programs | 78, 7.0, 7.2 | 7.4, 7.5, 7.1 |
| Through mirrors; its longest sync | 240, 3,741, 94; 64, 593, 101 | 1,015, 382, 1,334; 372, 157, 376 |

The host stole time in the first round, when the runs with no lock had p99s of 9 to 13 ms too. Through mirrors the p99 follows the disk's longest sync, so these runs cannot tell the two apart. Stage 2 needs a quieter disk, or many more runs.

## Older cases

Of 304 cases, the six new ones of losses and wrong answers and 261 of the 298 older ones pass.

| Cases that do not | Why | Replaced by |
|---|---|---|
| 26 that restore an old or damaged file, such as `restore-repeats-epochs`, `restore-splits-rows`, `recent-copy-repeats-epochs`, `idle-founder-serves-empty-stripe` and `backup-tears-transaction` | They now need `--accept-loss`, or in two cases `--above`. Nearly all were seen to pass with it | `tests/bugs/test_accepted_losses.py`, and the tests of the same names |
| `aio-guard-fails-other-tasks`, `submit-unknown-after-server-pause`, `ledger-takes-logs-write-error` | They keep a dead guard open, which now fences the process. The second passes with independent columns, and the third's cause is by reading | `tests/leader/fence_test.cpp`, and the tests of the same names |
| `run-outlives-lock-in-other-group` | With no cgroup the lock now waits for an operator | `test_run_outlives_lock_in_other_group` |
| `old-verdict-passes-for-new` | It does not compile, since a verdict has changed | The test of the same name |
| `append-passed-more-than-n-times` | It is a known issue on a crowded machine, where the release failed it too | |
| `full-disk-ends-serving-leader`, and four that need an idle machine | They could not set their scenes. The first passed when it was run alone | |

After stage 2, six more do not pass. `new-lifes-row-refused-as-revoked` has threads that hold guards side by side, so by reading, its row was bound to another thread's dead guard. `second-revoke-misses-offered-row` finds no row held up in a paused peer's mailbox.
`rm-leaves-killed-writers-bytes`, `lost-replies-stall-stripe`, `restores-use-up-seats` and `slow-scan-blocks-restore` could not set their scenes on a crowded machine.
