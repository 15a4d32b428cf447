# Performance of formats 2 and 3, and of early builds of format 4

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

These sections were moved whole from the performance page, which has the present figures. The first two are of unfinished builds of format 4.

## The main job against its targets

`scripts/compare targets` runs these loads, which were measured on a 32-core virtual machine that ran nothing else. Each run has a warm-up of 1 s.
The journal has every run of fablock and of the rivals, which were measured on another day. *Large* is 256 peers and 65,536 columns.

| Through three mirrors on ext4, with `submit` and 4 stripes | Result | First second's p99 | Target |
|---|---|---|---|
| Headline: p99 | 15 and 18 ms, and **62 ms** in a run with 24% steal | 175-376 ms | 20 ms |
| 64 peers: rate with a p99 of 60 ms | **1 M/s**, at 29 ms (one run). At 2 M/s the p99 is 3.4-9.4 s | 241 ms | 2 M/s |
| Large, at 1 M/s (one seed) | **Not done in 90 s** | | p99 100 ms |
| 8 peers and one stripe, all on 7 cores, at 1.2 M/s for 5 s | **A p99 of 155 and 167 ms, and once a backlog** at 969,000/s | 200-709 ms | p99 60 ms |

| Rivals there, whose jobs are easier | Result | First second's p99 |
|---|---|---|
| NATS 2.10 with packed rows, headline: p99, synced | 401-573 ms, with 390,000/s committed | 371-407 ms |
| The same, never synced | 22-24 ms | 23-27 ms |
| NATS, synced, 8 peers on 7 cores: rate with a p99 of 60 ms (one seed) | 1.8 M/s | 66 ms |
| Valkey's XADD with no lock, headline: p99, synced | 112-146 ms | 111-171 ms |

| On shared memory | Result | First second's p99 | Target |
|---|---|---|---|
| `lock`, headline: p99 | 0.08, 0.11 and 0.40 ms; 0.04, 0.05 and 3.2 with no lock | 0.09-0.36 ms | 1 ms, and a median of 0.15 |
| `append`, the same | 0.14, **0.17 and 477 ms**; 0.06, 0.07 and 1.3 with no lock | 0.14-631 ms | The same |
| `lock`; `append`, with `--steal 4` (2 s, no warm-up, an earlier build) | 397,000-401,000/s; 399,000-400,000/s, with a p99 of **24-180 ms; 15-26 ms** | Not measured | Held, p99 20 ms |
| `lock` beside 32 busy programs (one run) | **312,000/s** | Not measured | 400,000/s |
| `submit`: rate with a p99 of 2 ms | **1 M/s,** at 0.7-1.9 ms. In single runs it held 4 M/s at 9 ms, and 6 M/s at most | 9-19 ms | 8 M/s |
| The same with `--direct` | It commits **8.8 M/s** at most, with a backlog | Not measured | 20 M/s |
| Large, at 4 M/s (two runs) | **1.2 and 1.6 M/s** | Not measured | p99 20 ms |
| `direct`, one core: reading rows of 64 B; of 64 KiB; a dataset's 8-byte values | **1.5-1.6; 5.3-5.9**; 8.1-9.3 GB/s | | 3.5; 10; 8 GB/s |
| A million domains: create; open; a peer's memory (one run) | 10.7 s; 1.4 s; 247 MB | | 15 s; 3 s; 400 MB |
| `submit`, headline: p99 idle; with a fault a second; beside 32 busy programs (one run) | 0.16-0.28; 0.19, 0.35 and **1.0**; 8.3 ms | 3.1-7.3; 3.7-6.4; 22 ms | 0.4; 0.5; 8 ms, within a tenth |
| A peer's private memory under a backlog, with the benchmark's own (one run) | **84 MB** | | 64 MB |

Figures in bold miss their targets.

## Heavy loads on memory

These are single runs of `fablock-bench --fabric shm --api submit --warm-up 1`, for 2 or 3 s on an idle AMD EPYC virtual machine of 32 cores. Stewards carried the rows in all but the first.

| Further options | Rows a second | p99 |
|---|---|---|
| None | 400,000 | 0.29 ms |
| `--rate 1000000` | 1.0 M | 7.4 ms |
| `--rate 4000000` | 4.0 M | 12 ms |
| `--rate 8000000` | **6.1 M** | A backlog |
| `--rate 10000000 --direct` | **8.8 M** | A backlog |
| `--rate 4000000 --peers 256 --domains 65536` | **1.2 M** | A backlog |
| `--peers 256 --domains 65536` | **300,000** | A backlog |

The targets are 8 M/s with a p99 of 2 ms, 20 M/s on `direct`, and 4 M/s with 20 ms for 256 peers. All three are missed. The journal says where the time goes.

## Format 3

The later sections were measured on format 2, and their sweeps were of another design. These runs of 2 s took turns with that release on an idle AMD EPYC virtual machine of 32 cores, three times each.

| `fablock-bench` | Format 2 | Format 3 |
|---|---|---|
| `--fabric shm --api lock`: p99 at 400,000/s | 0.10-0.12 ms | **0.19-0.79 ms** |
| `--fabric shm --api submit`: p99 at 400,000/s | 0.33-0.37 ms | 0.30-0.42 ms |
| The same with `--rate 2800000`: held | 2.71-2.74 M/s | **2.57-2.63 M/s** |
| `--fabric shm --api append`: p99 at 400,000/s, in six runs | 0.45-52 ms | 0.16-7.1 ms, and **once 1.1 s**, with only 322,000/s held |
| `--fabric tcp --mirrors 3 --durable --api submit --peers 8 --dead-after-ms 500`: p99 at 396,000/s, on ext4 (a separate set of runs) | Not measured | **95-106 ms** |
| The same with `--directory /dev/shm`, where a sync reaches no disk | 40-55 ms | **71-80 ms** |

So `submit` on memory **misses** its target below of 2.8 M/s by more than it did. The journal has each run.

## Real processes

64 processes on an otherwise idle AMD EPYC virtual machine of 32 cores, with under 1% steal. Runs last 2 or 3 s, in turn with release 0.1.0.

```console
build/bin/fablock-bench --fabric shm --api submit --busy 32 --seconds 3
```

| Load | Held | p99 | Target | Verdict |
|---|---|---|---|---|
| `submit` beside 32 busy programs | 399,000-400,000/s | 7.2-7.6 ms | 2.5 times that with no lock (5.3-6.2 ms) | Met: 1.2-1.4 times |
| `submit`, 8% of the time stolen | 400,000/s | 2.1-2.2 ms | 10 ms | Met |
| `submit`, a fault a second | 397,000-399,000/s | 0.31-0.48 ms | 1 ms | Met |
| `submit`, 2.0 / 2.8 M/s offered | 1.99-2.00 / 2.72-2.76 M/s | 40-48 / 130-264 ms | 2.8 M/s with no backlog | **Missed** (why) |
| `append` beside 32 | 397,000-399,000/s | 67-129 ms | 400,000/s | Nearly. With 6-9% steal an earlier build held 360,000 |
| `append`, idle | 400,000/s | 0.26, 0.67, 42 ms | | |
| `lock` beside 4 | 399,000/s | 7-19 ms | 20 ms | Met |
| `lock`, idle | 400,000/s | 100-155 µs; 0.1.0: 90-137 | Twice no lock's 44-50 µs, and 25 | **Missed** in one run, as by 0.1.0 |
| 256 processes on one domain, 8 cores, on the present build | 30,000-32,000/s | | 20,000/s | Met |
| 64 of them, 1 s after busy programs end | 101% of before | | 95% | Met |

Under `lock` and `append` a consumer truncates each column twice a second. Under `submit` it does so only with `--consume`, which on idle cores gives a p99 of 0.15-0.30 ms.

## Loopback

One server and 8 peers on the 32 cores, in runs of 2 s: `scripts/compare --only valkey`. Rates are thousands a second, with 3 M/s offered.

| Load | `submit` | Valkey, lock and append | The same, behind a submit queue | XADD, no lock |
|---|---|---|---|---|
| Memory, uniform | 883-1,202 | 62-70 | 300-326 | 410-437 |
| Memory, Zipf | 630-1,278 | 19-29 | 229-313 | 351-517 |
| Disk, uniform | 592-995 | 29-39 | 193-218 | 194-271 |
| Disk, Zipf | 546-881 | 7-9 | 196-212 | 291 (one seed) |
| Disk, p99 at 20,000/s, ms | 7.8-9.3 | 10.3-23.9 | 9.0-14.4 | 2.0-2.6 |

| **Missed** there | Result | Target |
|---|---|---|
| A peer's processor time for an append, in overload | 5.9-10.5 µs | 8 |
| Its private memory then, with the benchmark's own | 73-96 MB | 64 |
| `lock` by 64 peers on one domain (why) | 1,640-2,000/s | 3,000 |

One stripe makes 4.4-5.0 M accesses a second with `--memory` (0.1.0: 8.7) and 3.2-3.4 M on disk. At 1 M on disk the p99 is 4 ms, and the longest wait 56 ms (`fablock-scatter`).
A full column is slow to refuse rows, since each peer must take its lock to be told.

## Simulator

Each thread has a core of its own there: `scripts/compare --only simulated highest_rate traces`.

| Measure | Result | Target or floor |
|---|---|---|
| `submit`: p99 at 0.4 / 3.6 / 6 M/s (one seed) | 18 / 55 / 82 µs | 100 µs at 3.6 M/s |
| `lock`: p99, headline / Zipf 1.2 / `overlapped` | 9.8-9.9 / 12.2-12.4 / 6.8 µs | 9.7 / 12 / 6.7, within 5% |
| `lock`: p99 at 3.0 M/s; with 256 peers at 4 M/s | 97-106; 11.5-11.9 µs | 100; 11.5 |
| Freeing 4,096 held domains, at 2 to 1,024 peers (one seed) | 16-38 ms | 50 |
| Freeing the 2,048 domains of 512 dead peers among 1,024, with 65,536 domains: on memory; under load through one server, 2 ms away at 1 Gbit/s (`fablock-reclaim-times`, one or two seeds) | 28; 129-168 ms | 250 |
| The eight traces' p99 beside 0.1.0's (one seed) | 2% better to 4.3% worse | 5% |
| Mirrored, 2 ms apart, 64 peers on 1 / 4 / 16 stripes (one seed) | 0.29 / 1.4 / 3.2 M/s | |
| The same, 256 / 1,024 peers on 16 stripes | 2.1 M/s / under 400,000/s: polls fill the leaders | |

An idle acquire takes 6 accesses at any number of peers, and acquiring again takes 2. Through a word server an idle acquire is one round trip, and an append two.
Over 2 ms links and 12 stripes, opening a table takes 139 ms, creating one domain 73, and a row for 16 columns 191 (`fablock-link-costs`).

## Other features

These were timed on the same kind of machine while other programs used 10 or more of its cores, in three to five runs. interface-costs.md compares the languages.

| `fablock-raw-costs`, a second | `peek` and `write_all` | The lock | A pthread rwlock on coherent memory |
|---|---|---|---|
| Reads of one domain by 1 / 16 processes | 0.35 / 5.4-5.5 M | 0.22 / 0.25 M | 64 / 21 M |
| A dictionary with 95% lookups, 32 processes | 780,000-961,000 | 119,000-129,000 | 795,000-890,000 |
| The same through a server on disk | 5,700-8,900 | 700-750 | |
| 1,000 scattered writes through it | 1.4-1.6 ms | 330-500 ms | |

| `bench/leader/idle.py`, % of a core: three runs beside other load, and three on a nearly idle machine | By path | Over TCP | Target |
|---|---|---|---|
| An idle peer | 0.50-0.95 | 0.69-**1.40** | 1 |
| A parked standby with a lease of 10 s | 0.09-0.17 | 0.16-**0.31** | 0.2 |
| A waiting `run` | 0.09-0.19 | 0.15-**0.25** | 0.2 |
| A holding `run` | 0.10-0.18 | 0.14-**0.32** | 0.2 |

All four are **missed** over TCP, in the runs on the idle machine above all. With 4 stripes, mirrored or not, a standby took 0.22-0.41% there.

By path a tied append takes 5.1 µs, as an untied one does, and a parked standby leads 75 ms after an unlock. The rwlock takes 0.07 µs and 0.24 ms (`time-leaders`, one run).

| `fablock-dataset-costs`, `direct`: share of raw speed. The target is 50% | Write | Scan: 8 bytes, strings | 4 bytes | Booleans |
|---|---|---|---|---|
| Single rows | | 58-74% | **47-54%** | **4-5%** |
| Batches of 1,000 rows | **16-19%** | 67-76% | 57-68% | **14-15%** |
| 4,096 | **41-51%** | 56-70% | **37-46%** | **8-9%** |
| 16,384 or more | **49-59%** | 61-79% | 51-69% | **11-17%** |

A dataset takes 1.01 times its Arrow size. Single rows of five columns hold the headline rate, with a p99 of 2.2-5.2 ms (`fablock-dataset-rate`). pyarrow sums a column at
2.8-4.0 GB/s, and a mapped Arrow file's at 2.1-3.0. Sixteen Python threads append at 82-97% of one thread's rate, which **misses** the target of 100%.
