# The plan of format 4

That round had four stages. Three landed, with many misses, and [the fourth did not](not-landed/README.md). [The present plan](plan.md) has the work since.

| Stage | What | State |
|---|---|---|
| 1 | Right answers, the seams, the benchmark, the office's model, and the lock's collapses | Done, apart from what is listed below |
| 2 | Stewards: the office and its journal, volatile lines, and a steward beside each leader. On memory: no allocation for each row, stewards, and one fence for a batch on `direct`. No healthy peer revoked, and reclaim that costs what the dead held. Following columns | Done, apart from what is listed below |
| 3 | Stewards: bytes and packets, and a run on separate machines. The large load and reads on memory. Failover. Sources, retention and added columns. Shared holds and spare seats | The pipeline works. Most targets of speed are missed, and shared holds and spare seats are not begun |
| 4 | Whatever target is still missed, the manual, a larger region, and the independent check | Next |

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

## What stage 3 built

| Work | Entry |
|---|---|
| Senders' packets, and the steward's start | [tick.md](tick.md), [row-queue.md](row-queue.md), [relay.md](relay.md) |
| Servers' bytes and threads | [logged-bytes.md](logged-bytes.md), [carries.md](carries.md), [socket-threads.md](socket-threads.md) |
| The runs on 44 machines, and crowds | [stewards-on-machines.md](stewards-on-machines.md) |
| Memory | [stewards-on-memory.md](stewards-on-memory.md), [reading.md](reading.md), [many-domains.md](many-domains.md) |
| Failures | [failover.md](failover.md), [pledges.md](pledges.md), [large-data.md](large-data.md) |
| The pipeline | [sources.md](sources.md), [retention.md](retention.md), [annex.md](annex.md), [added-columns.md](added-columns.md) |

## Left over, in order

1. **The large load is not held anywhere, and overload feeds itself.** Through servers a leader that falls behind loses its lead, and all peers then connect and send again. On one machine no run with 65,536 columns at 1 M/s and default settings has finished in its time. 1,024 peers fill stripe 0 with heartbeats.
2. **2 M/s on one disk** has a median of 38 to 51 ms and a p99 of seconds. A shorter run of an earlier build, with a warm-up of 3 s, had a p99 of 67 ms. The disk is the suspect: on another machine one sync took 3.3 s, and 823,000 rows a second were committed. Shared frames are not built. On 7 cores 1.2 M/s is nearly held.
3. **On 44 machines only one row is met.** The headline's p99 is 35 to 88 ms, which is about NATS's and not half of it. Failovers take two to five times as long as in the simulator, and nobody has traced why.
4. **On memory the senders are the limit,** at 6 M/s. A job takes about 600 bytes, and rows in rings are the next design. A peer under a backlog takes 84 MB, which loses that floor; the release took 45 to 65.
5. **Shared holds and spare seats** are not begun, nor is a larger region.
6. A follower misses its 1 ms on memory and its 2% of a core. [following.md](following.md) has the next step. Sources cost 10.4% on the shim, and retention once raised the p99 on memory to 2.5 ms. Neither has a command, retention is not in the audit, and `pip` installs no command.
7. `lock` misses 400,000 a second beside busy programs, and `lock` and `append` miss 20 ms under steal. Reading rows is at about half of its targets.
8. Reclaim misses 250 ms when the dead held about 8,000 domains on one server. A user who may only read can still hold off the restore of a file of format 3. Through mirrors, `lock()` has waited 278 ms for a backup, and a restore through a URL has not been timed at 5 GB.
9. Rows for several columns, a dataset's `append` with a deadline, and truncations take the column from its steward. In the simulator, locks and truncations of busy columns have p99s of 76 and 151 ms.
10. Many removals have no recorded catcher, and the relay has no model, fault search or removals. A `Fabric` wrapper that omits `own_stream()` silently makes volatile writes plain. `handover_lock.cpp` and `word_fabric.cpp` are over 500 lines. With no compiler cache, CI probably takes over its 30 minutes.

## The main job after stage 3

Stage 2's code and commit b671d8e4 in turn, with seeds 1 to 3 and a warm-up of 1 s, on a 32-core virtual machine that ran nothing else. Its host was short of cores in the first three runs. Times are in ms, and no run had a violation.

| Load | Before | After |
|---|---|---|
| Headline through mirrors, 10 s: p50 | 24, 16, 12 | 28, 8.6, 9.1 |
| Its p99 | 159, 44, 58 | 62, 18, 15 |
| Its first second's p99; its longest sync; steal, % | 1,225, 591, 328; 21, 23, 65; 15, 11, 0.3 | 376, 175, 187; 23, 15, 14; 24, 0, 0.1 |
| Its processor time for a row, µs | 50, 52, 57 | 39, 53, 55 |
| `submit` on memory: p99; with a fault a second | 3.2, 0.25, 0.17; 0.68, 0.29, 0.27 | 0.28, 0.16, 0.17; 1.0, 0.19, 0.35 |
| `lock` on memory: p99 | 776, 0.10, 0.10 | 0.40, 0.08, 0.11 |
| `append` on memory: p99 | 1.3, 0.14, 0.14 | **477**, 0.14, 0.17 |

| The new code alone, through mirrors | Committed, thousands a second | p50 | p99 | Longest sync | Steal, % |
|---|---|---|---|---|---|
| 1 M/s, 10 s | 996 | 16 | 29 | 11 | 0.7 |
| 2 M/s, 10 s | 1,063 with timeouts, 1,462, 1,453 | 410, 38, 51 | 9,362, 3,423, 4,110 | 228, 161, 318 | 12, 0.1, 0 |
| 1.2 M/s from 8 peers, all on 7 cores, 5 s | 969, 1,174, 1,175 | 694, 59, 51 | 1,279, 167, 155 | 14, 7, 9 | 0 |
| 65,536 columns at 1 M/s, from 64 peers; from 256 | Not done in 60 s; in 90 s | | | | |

Two models that had written none of it tested stage 3 on real processes. One recorded 88 million calls and 3,014 faults, and no kill, pause or cut lost, doubled or reordered a row. Between them they found, all in the new features:

| Harm | Finds, all fixed |
|---|---|
| Loss | Older blocks were unreadable once added columns lengthened the header. A pandas index was stored as nulls. A refused transaction or batch made retention drop rows |
| Wrong answer | A source passed over a hole after some failed calls. A restore reset a dataset's sources. An added field of a named tuple went to another column |
| Dead end | Wide nulls filled a kept dataset for good. Expiry starved behind a lock's queue |

The README has the minor finds that remain. One report, of a zeroed page that `check` passed, proved to be a whole older copy of that page, which is [a stated limit](../docs/region-format.md#damage). The fixes after their last runs have had no independent check.

The older cases showed that a new column in `status` broke scripts, so versions got a line of their own. The older recorders were not run whole in this stage.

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

After stage 3, `killed-restore-loses-rows`, `torn-release-stays-corrupt` and `damaged-record-strands-offer` link the server's library without `-llz4`, and pass with it. `crowd-keeps-mirrors-leaderless` takes a steward's line of `status` for a mirror's.
The cases that need the first release's build were not run.
