# The plan

This round has four stages. **Stage 1 is done, and stage 2 comes next.**

| Stage | What | State |
|---|---|---|
| 1 | Right answers, the seams, the benchmark, the office's model, and the lock's collapses | Done, apart from what is listed below |
| 2 | Stewards: the office and its journal, volatile lines, and a steward beside each leader. On memory: no allocation for each row, stewards, and one fence for a batch on `direct`. No healthy peer revoked, and reclaim that costs what the dead held. Following columns | Next |
| 3 | Stewards: bytes and packets, and a run on separate machines. The large load and reads on memory. Failover. Sources, retention and added columns. Shared holds and spare seats | |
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

## Left over, in order

1. **Wrong answers come before speed.** The README lists five rare ones that can be fixed, and what remains of the reader's lock. The verdict's goes with the mailboxes, so give the stewards' verdicts whole checksums. The fixes of the testers' finds have had no tester.
2. **A process that holds any guard offers no rows,** which is a cliff in the main job through servers. Stewards must carry fenced rows from the start, as the model does.
3. **A reader of a delegated column always reads the record again.** The design did so only if it found a frame.
4. One swarm search never ended on an intermediate build of the lock, with a dead process looping in `Peer::retire`. It was not traced.
5. `lock` misses 400,000 a second beside busy programs, and `lock` and `append` miss 20 ms under steal. One domain with 256 processes on 8 cores got a third slower.
6. No run of 256 peers with 65,536 columns through servers has finished.
7. 83 removals go unnoticed, 62 of them in the lock, the membership and the sweep. No random search has a second `Table`.
8. Rows for several columns take no path, and visits still know of the mailboxes. The benchmark has no followers yet.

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
