# The long runs of version 0.1

These were made on a 32-core AMD EPYC VM, before format 2. [testing.md](../docs/testing.md) explains the tools.

## The searches

None of these runs found a violation. They are of commit `9195bab`, on a busy machine.

| `build/bin/fablock-search` … | Runs | Acquires | Faults | CPU seconds |
|---|---|---|---|---|
| `orders --peers 2` (2 pre-emptions and a fault) | 486,284 | 4,364,579 | 482,957 | 100 |
| The same with `--seed 5`: both peers remote | 765,933 | 7,579,712 | 761,090 | 217 |
| The same with `--seed 9`: one of them | 575,889 | 6,608,815 | 572,034 | 153 |
| `orders --peers 3` (2 pre-emptions and a fault) | 30,939,814 | 320,317,421 | 30,819,672 | 8,035 |
| `steps --second-faults 0` (every second fault) | 19,725,180 | 275,856,697 | 39,434,640 | 8,756 |
| `cells --runs 20000` | 20,000 |  | 400,000 | 34 |
| `swarm --runs 20000` (2 to 16 peers) | 20,000 | 22,772,034 | 1,092,546 | 1,200 |
| `swarm --peers 256 --runs 12 --calls 5000` | 12 | 72,223 | 4,100 | 594 |
| `swarm --mix locks --calls 20000 --peers 2 --runs 38500 --seed 200001` | 38,500 | 769,885,099 | 7,093,292 | 7,356 |
| `swarm --mix locks --calls 20000 --peers 3 --runs 6000 --seed 250001` | 6,000 | 115,214,501 | 1,166,274 | 1,658 |
| `swarm --mix locks --calls 20000 --runs 8000 --seed 300001` | 8,000 | 150,082,407 | 1,525,903 | 4,644 |

The runs of `--mix locks` come to 1,035,182,007 acquires and 9,785,469 faults. The slowest reclaim in any run took
64 ms of virtual time, and the latest announcement came at a call's 17th access.
[Another entry](fault-search.md) tells what the searches have caught.

## Removals

| Of 389 removals | |
|---|---|
| 228 | Caught by a search. In a few the search hangs or crashes |
| 92 | Caught by a scripted test. One that fails because its scene was not set does not count |
| 68 | Caught by a test of the time that the step saves |
| 1 | Not caught: a cell's reader skips the ordering of tags that all agree. That saves only processor time, which the simulator does not count |

## Reclaiming

Virtual time from a victim's revocation until all of its 4,096 domains are free, with the `serial` profile
(`build/bin/fault_tests --gtest_filter='Reclaiming*' --gtest_output=json`):

| Peers | 2 | 3 | 8 | 64 | 256 | 1,024 |
|---|---:|---:|---:|---:|---:|---:|
| Milliseconds | 37 | 27 | 10 | 6 | 8 | 7 |

## Real processes

These runs of 14 minutes, at commit `6eea87b`, had 64 processes at the
headline load. Steal is the share of the VM's processor time that its host took away.

```console
$ build/bin/fablock-bench --fabric shm --seconds 840 --seed 1 --faults kill,pause,restart --json --progress
```

| Seed | 1 | 2 | 3 | 1 again |
|---|---:|---:|---:|---:|
| Steal: mean, and the worst second | **7.9%, 55%** | 0.01%, 0.2% | 0.01%, 0.1% | 0.08%, 1.4% |
| Appends verified | 218,824,544 | 329,309,164 | 329,055,418 | 328,699,996 |
| Acquires a second | **261,000** | 392,000 | 392,000 | 391,000 |
| Kills, pauses and restarts, a third each | 5,038 | 5,040 | 5,040 | 5,039 |
| Revocations | 6,033 | 5,947 | 6,020 | 5,995 |
| Dirty grants | 3,634 | 3,459 | 3,519 | 3,347 |
| Revocation to a waiter's grant: median, longest | 0.8, 64 ms | 0.5, 55 ms | 0.5, 53 ms | 0.6, 55 ms |
| Longest sweep | 108 ms | 87 ms | 85 ms | 86 ms |
| [Standstills](../docs/benchmark.md#standstills), and the longest | 4, 107 ms | 4, 106 ms | 2, 107 ms | 1, 118 ms |
| Wait: p99, longest | **27, 73 s** | 60, 158 ms | 62, 165 ms | 63, 194 ms |
| Most bypasses | 64 | 64 | 64 | 64 |
| Violations, timeouts, reclaims over 250 ms | 0 | 0 | 0 | 0 |

Of the faults, 43% were aimed at holders, 14% each at waiters and repairers and 13% at revokers. One in five took a whole host.
Each standstill had further faults within it. A dead peer makes no requests, so the rate stays below 400,000.

**Under heavy steal the promises hold and the rate does not.** The hottest domain's queue
stops emptying, and a backlog grows until the steal ends. The first run served two thirds of
its load. The rest counts in no wait and no timeout, because a killed peer's backlog dies with it.
