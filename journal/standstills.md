# Late regrants that were the benchmark's own

## The problem

A 30-minute chaos run at the headline load had 12 grants that came over 250 ms after a revocation, the worst after 1.3 s.
It also had 2 timeouts and a backlog of 12 s. The fourth promise says 250 ms, and the report could not say who had held
things up. All figures here are from 64 processes on a 32-core AMD EPYC VM, with six faults a second.

## How we knew

The checker first learned to explain every 100 ms in which a domain had a waiter and no grant: how long the last owner
held it, how long the heir and the other waiters went without running, and how many faults struck.

The suspect was the worker. A column holds a second of its rows, and may be truncated only where the checker has read.
A worker that found it full waited for the checker **with the lock held**. If a waiter was killed meanwhile, the next grant
counted as a late recovery, although the domain belonged to a live peer all along.

So we held the checker up, in three runs of each kind on each version. The runs took 20 to 45 s.

| Disturbance | Worker | Standstills | Reclaims over 250 ms | Longest regrant, ms | Timeouts | Longest wait, s |
|---|---|---|---|---|---|---|
| The checker stopped for 1.5 s and for 3 s | Keeps the lock | 20, 28, 17 | 1, 3, 1 | 1,595 | 42, 30, 34 | 2.8 |
| | Unlocks | 0 | 0 | 52 | 0 | 2.8 |
| 4 busy programs on the checker's core for 10 s | Keeps the lock | 155, 87, 72 | 2, 4, 6 | 586 | 0 | 4.6 |
| | Unlocks | 0 | 0 | 17 | 0 | 4.8 |
| 32 busy programs anywhere for 10 s | Keeps the lock | 10, 10, 5 | 0 | 118 | 0 | 8.7 |
| | Unlocks | 0 | 0 | 14 | 0 | 9.1 |
| 96 busy programs for 13 s | Keeps the lock | 1, 0, 0 | 0 | 50 | 0 | 11.3 |
| | Unlocks | 0 | 0 | 20 | 0 | 11.6 |
| 10% steal for 20 s, by a real-time thread on each core | Keeps the lock | 0, 1, 0 | 0 | 58 | 0 | 19.8 |
| | Unlocks | 0 | 0 | 50 | 0 | 16.4 |

Of those 406 standstills, 405 were an owner waiting for the checker. The other lasted 106 ms, with three faults in it.

The first run kept no history, so we cannot prove that its 12 had this cause, nor say what held its checker up. But nothing
else that we tried gave a late regrant, and this gives them at the same size, with the timeouts.

## Options

| Option | Why, or why not |
|---|---|
| Larger columns | Hides stalls up to some length, and changes the workload |
| Truncate rows that were never read | Stops checking every answer |
| Leave such regrants out of the count | An excuse in the checker could come to cover a real fault |
| **Unlock, wait for the checker, lock again** | Every grant is still judged, and the request's wait still includes the delay, as the last column shows |

Only the last was measured. The others were dropped on paper.

## Wrong guesses

- **That one cause explained everything.** The backlog is a separate matter, and the change does nothing for it. It is the
  [convoy under steal](busy-hosts.md#steal), in which the hottest domain moves all the time, only too slowly. Six undisturbed
  runs of 130 s, three on each version, had no standstill and no late reclaim, and their longest waits followed the time
  that the VM's cores waited for the host's:

  | Steal | 0.02% | 0.05% | 0.6% | 1.1% | 1.6% | 2.4% |
  |---|---|---|---|---|---|---|
  | Longest wait, s | 0.16 | 0.18 | 1.5 | 3.5 | 7.0 | 20 |

  The last ended in its backlog, with 1.56 million requests unserved.
- **That a busier machine would show it better.** 96 busy programs gave fewer standstills than 32, presumably because they slow
  the workers as much as the checker. It takes a checker that is slower than its workers.
- **That an heir or a repairer was off its core.** The report has a cause for each, and neither came up once.

## What is left

[The long runs](long-runs-0.1.md#real-processes) on the final code had no late reclaim, even one in which the host stole up to a
third of a half-minute. Their 11 standstills lasted 101 to 118 ms and each had a fault inside it, which fits two detections of 50 ms
in a row. We did not trace them further.
Three simulated runs of 100 s had none, and their longest regrant took 50 ms.

The convoy stays. Its one known cure, holding back, was [given up for the fifth promise](busy-hosts.md#holding-back-which-was-faster-and-lost).
