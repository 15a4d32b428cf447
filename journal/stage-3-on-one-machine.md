# Stage 3 against stage 2, on one machine

The question was whether the merged stage 3 (`d79e0128`) lost any of the speed of stage 2 (`65dd1109`).
In the runs made in turn, no median of a rate, a p50 or a p99 is over 10% worse. The mixed load no longer collapses. Several Musts are missed, as they were in stage 2.

## Method

Release builds ran in turn on a 32-core AMD EPYC VM that ran nothing else, with seeds 1, 2 and 3. Each figure is from
`fablock-bench --json --warm-up 1 --seconds 3 --seed N`, with 64 peers, 4,096 columns and 400,000 rows a second unless stated.
"Memory" is `--fabric shm`. "Mirrors" is `--fabric tcp --mirrors 3 --durable --servers 4 --api submit --dead-after-ms 500`.
Waits run from a row's intended start to its commit. A target is judged by the worst of the three seeds.

The VM's host has other tenants, and took more from stage 2's runs than from stage 3's. **That flatters stage 3.**

| Seconds that the cores waited for the host (`vcpu_wait_s`), in a run of 80 s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Stage 2 | 53.5 | 2.6 | 7.7 |
| Stage 3 | 3.4 | 1.6 | 1.7 |

## Results

Each cell has seeds 1, 2 and 3. Steal is from `/proc/stat`, summed over the cores, for the whole command with its set-up and audit.
Every one of these 42 runs had **0 revocations, 0 violations and 0 timeouts.**

| Load | Stage | Thousand rows a second | p50, ms | p99, ms | Steal, s | Target for the p99 |
|---|---|---|---|---|---|---|
| Memory, `submit` | 2 | 400, 400, 400 | 0.042, 0.031, 0.041 | 0.62, 0.22, 0.80 | 1.0, 0.1, 1.8 | |
| | 3 | 400, 400, 400 | 0.058, 0.037, 0.038 | 4.31, 0.26, 0.29 | 2.4, 0.3, 0.2 | Floor 0.4: missed by the run with steal |
| Memory, `lock` | 2 | 400, 400, 392 | 0.116, 0.041, 0.061 | 69.7, 6.0, 27.7 | 2.5, 0.0, 0.8 | |
| | 3 | 400, 400, 400 | 0.053, 0.046, 0.048 | 177.7, 2.2, 3.1 | 0.2, 0.1, 0.1 | Must 0.5: **missed** |
| Memory, `lock`, `--busy 32` | 2 | 389, 399, 398 | 18.5, 3.0, 3.4 | 455, 38.3, 43.1 | 1.6, 0.0, 0.5 | |
| | 3 | 378, 398, 398 | 3.4, 3.2, 2.9 | 70.3, 23.2, 28.2 | 0.0, 0.2, 0.1 | Must 20: **missed** |
| Memory, `submit`, 4 M/s | 2 | 3,995, 3,994, 3,992 | 2.6, 1.9, 2.5 | 9.5, 8.8, 9.6 | 2.5, 0.1, 1.9 | |
| | 3 | 3,996, 3,993, 3,991 | 2.1, 2.1, 2.4 | 8.4, 9.2, 10.3 | 0.1, 0.2, 0.3 | Within 20. The Must's 8 M/s was not run |
| Mirrors | 2 | 399, 399, 399 | 9.2, 8.9, 9.0 | 15.0, 15.2, 15.3 | 0.8, 0.3, 1.2 | |
| | 3 | 399, 399, 398 | 8.4, 8.7, 8.9 | 14.2, 14.8, 15.1 | 0.1, 0.2, 0.2 | Must 20: met |
| Mirrors, `--mix` | 2 | 155, 177, 215 | 86.0, 52.2, 64.4 | 5,922, 4,144, 3,464 | 23.5, 1.9, 1.1 | |
| | 3 | 397, 396, 387 | 12.2, 12.6, 12.3 | 94.4, 89.1, 81.8 | 0.2, 0.2, 0.5 | Must 60: **missed** |
| Mirrors, 2 M/s | 2 | 1,963, 1,986, 1,982 | 44.8, 18.2, 20.3 | 96.5, 40.4, 59.2 | 21.6, 0.3, 0.5 | |
| | 3 | 1,977, 1,978, 1,979 | 20.1, 18.8, 25.9 | 63.6, 39.1, 66.1 | 0.4, 0.3, 0.3 | Must 60: **missed** by two seeds |

The rest of the mix has these p99s, in ms.

| Stage | `lock` | `truncate` | `append` | Large rows | Joint rows | `create` |
|---|---|---|---|---|---|---|
| 2 | 2,693, 1,720, 2,466 | 1,894, 1,773, 1,952 | 3,280, 2,475, 2,768 | 6,224, 3,934, 3,725 | 7,612, 5,797, 5,229 | 2,672, 1,520, 2,318 |
| 3 | 53, 40, 42 | 107, 87, 97 | 91, 95, 77 | 115, 105, 80 | 364, 232, 256 | 145, 125, 154 |

Shared holds are new in stage 3. These are runs of 1 s of `fablock-raw-costs REGION --job read --how shared`, on memory.
They show on real processes the ratio of 20 that [shared-holds.md](shared-holds.md) had only from the simulator.

| Readers | Holds a second |
|---|---|
| 1 | 96,525, 96,306, 93,377 |
| 32 | 2,124,408, 2,023,919, 2,073,129 |
| Ratio | 22.0, 21.0, 22.2 |

## What the medians may hide

No cause was sought for either of these, and nothing was changed.

- Stage 2 had only one quiet run, seed 2. Against that run alone, stage 3's `submit` on memory is about 20% slower (a p50 of 37 µs against 31, and a p99 of 263 against 220), and its `lock` has a p50 that is 12% higher (46 µs against 41). Stage 3 had more steal in both, so this is a suspicion.
- Stage 3's idle `lock` had a p99 of 178 ms with seed 1, with little steal and a normal p50. Its first second had the same p99. That looks like one stall, and it is longer than any of stage 2's.

## The large load

The large load through mirrors (256 peers, 65,536 columns, 1 M/s) came last, and had only 9 to 16 s left. It was cut off in all six runs, so they say nothing of it.

A second trial, on a fresh VM, ran stage 3 alone: the idle `lock` again, then the large load with a limit of 42 s. Its host took much more time.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `vcpu_wait_s`, in a run of 49 s | 66.0 | 55.5 | 36.1 |
| Large: result | Cut off | Cut off | Cut off |
| Large: steal, s | 65.8 | 52.8 | 32.2 |
| Processor time of the whole run, s | 466 | 505 | 273 |
| `lock`: thousand rows a second | 400 | 400 | 379 |
| `lock`: p50 and p99, ms | 0.038, 0.54 | 0.058, 64.1 | 0.075, 424 |
| `lock`: steal, s | 0.0 | 2.7 | 3.3 |

**The large load's Must of 100 ms is not shown.** It did not finish in 42 s, set-up and audit included, and used at most a third of the cores on average.
Which phase it had reached is not known, and stage 2 had no such trial. The next one needs `--progress` and a limit of minutes.

The `lock` runs had no revocation, violation or timeout. With seed 1 the 178 ms did not come back, and the p50 was below stage 2's best, which speaks against a slower lock.
The other two show that `lock` still suffers badly from steal.
