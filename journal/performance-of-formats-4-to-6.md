# Performance up to stage 3 of format 6

The manual had this page until its figures were measured again.

The first two sections are for 0.6.0. The others were measured on 0.4.0, unless they say otherwise. [The journal](performance-of-formats-2-and-3.md) has older ones, which also cover the simulator, transactions, standbys and datasets.
All are for the emulated fabric, and every run that ends checks every answer. [The benchmark's page](../docs/benchmark.md) gives the method.

The *headline* load is 64 peers, 4,096 columns, 400,000 appends a second, Zipf 0.99, and 600 ns for each line of the lock table. The *large* load has 256 peers and 65,536 columns.
A range covers three seeds unless it says otherwise. *Steal* is time that the hypervisor took from a machine. Figures in bold miss their targets.

## On one machine

`fablock-bench` ran the headline load on each version in turn, three times, on a 32-core virtual machine that ran nothing else. A run took 1.5 to 10 s, after a warm-up. Times are p99s in ms.

| On a quiet host | 0.5.0 | 0.6.0 |
|---|---|---|
| `lock` | 1.2-4.6 | 0.78-23 |
| `lock` beside 32 busy programs | **189,000-222,000/s** | 395,000-396,000/s, at 18-29 |
| `append`; beside 32 busy programs | Not run | 0.40-0.83; 9.9-14 |
| `submit`; beside 32 busy programs | Not run | 0.18-0.28, but **4.5 and 4.9** in two runs of twelve; 7.3-8.0 |

In the next three pairs of runs, the host withheld much of the machine's time from the first two, and little from the third. A rate means that the load was not held.

| Load | 0.5.0 | 0.6.0 |
|---|---|---|
| `lock` | **348,000/s**, 7.9, **378,000/s** | **265,000/s**, **366,000/s**, 0.33 |
| `append` | 2.3, 1.8, 4.6 | **351,000/s**, **148**, 0.43 |
| `lock --steal 5`: thousands a second | **233, 267, 354** | **263, 254, 357** |
| `submit` | 130, 0.50, 0.27 | 24, 1.1, 0.26 |
| `submit` with a fault a second | 241, 4.1, 0.88 | 3.6, 1.5, 0.68 |
| `submit` at 4 M/s | 275, 524, 8.7 | 69, 146, 9.7 |
| `submit` through mirrors on disk | 108, 52, 24 | 34, 20, 19 |
| The same at 2 M/s | **1.6 M/s**, **130**, **84** | **100**, **1.75 M/s**, 35 |

By path, each grant and receipt asks the kernel whether the path still leads to the region's file. On a disk it also waits for the [state folder](../docs/restore.md). For a busy column, use `submit`.

## On 44 machines

These are single runs of 10 to 30 s with `scripts/machines`. There were 32 virtual hosts of 2 cores with [relays](../docs/relay.md), and 12 servers of 4, with three mirrors on disk and TLS. Nobody placed the leaders.
The headline had 4 stripes, and the others 12. Times are in ms. [The journal](where-the-time-goes.md#stage-2) shows where they go.

| Load | Committed | p50 | p99 | NATS's p50 and p99 |
|---|---|---|---|---|
| Headline | All | 19 | **64** | 16, 57 |
| Large at 4 M/s, three times | All but 9 rows, with backlogs of 7, 20 and 30 s | **51, 90, 117** | **734, 3,163, 7,080** | 25, 214; 41, 260 |
| Large at 8 M/s | 4.8 M/s, and nobody was revoked | A backlog | | Not run |
| Large and mixed, at 2 M/s | **Under half** | A backlog | | |
| 1,024 peers at 400,000/s | All, with a backlog for the first 10 s | 97 | **2,164** | Not run |

Offered 4 M/s, Valkey's `APPEND` committed 1.5 M/s. At that rate a row cost the servers 7.9 µs of processor time, tunnel included, and its sender received 12 bytes.
At 2 M/s, rows waited up to **1.9 s** after a leader was stopped, and **1.5 s** when one was cut off. A loss of power on all three mirrors of a stripe lost no confirmed row.

## The main job against its targets

`scripts/compare targets` runs these loads, each after a warm-up of 1 s. The machine was a 32-core virtual one that ran nothing else.
The journal has every run of [fablock](plan-of-format-4.md#the-main-job-after-stage-3) and of [the rivals](baseline.md), which were measured on another day.

| Through three mirrors on ext4, with `submit` and 4 stripes | Result | First second's p99 | Target |
|---|---|---|---|
| Headline: p99 | 15 and 18 ms, and **62 ms** in a run with 24% steal | 175-376 ms | 20 ms |
| 64 peers: rate with a p99 of 60 ms | **1 M/s**, at 29 ms (one run). At 2 M/s the p99 is 3.4-9.4 s | 241 ms | 2 M/s |
| Large, at 1 M/s (one seed) | **Not done in 90 s** | | p99 100 ms |
| 8 peers and one stripe, all on 7 cores, at 1.2 M/s for 5 s | **A p99 of 155 and 167 ms, and once a backlog** at 969,000/s | 200-709 ms | p99 60 ms |

| Rivals there, whose [jobs are easier](../docs/benchmark.md#nats) | Result | First second's p99 |
|---|---|---|
| NATS 2.10 with packed rows, headline: p99, synced | 401-573 ms, with 390,000/s committed | 371-407 ms |
| The same, never synced | 22-24 ms | 23-27 ms |
| NATS, synced, 8 peers on 7 cores: rate with a p99 of 60 ms (one seed) | 1.8 M/s | 66 ms |
| Valkey's XADD with no lock, headline: p99, synced | 112-146 ms | 111-171 ms |

| On shared memory | Result | First second's p99 | Target |
|---|---|---|---|
| `lock`, headline: p99 | 0.08, 0.11 and 0.40 ms; 0.04, 0.05 and 3.2 with no lock | 0.09-0.36 ms | 1 ms, and a median of 0.15 |
| `append`, the same | 0.14, **0.17 and 477 ms**; 0.06, 0.07 and 1.3 with no lock | 0.14-631 ms | The same |
| `lock`; `append`, with `--steal 4` (2 s, no warm-up, [an earlier build](short-queues.md)) | 397,000-401,000/s; 399,000-400,000/s, with a p99 of **24-180 ms; 15-26 ms** | Not measured | Held, p99 20 ms |
| `submit`: rate with a p99 of 2 ms | **1 M/s,** at 0.7-1.9 ms. In [single runs](stewards-on-memory.md#as-built) it held 4 M/s at 9 ms, and 6 M/s at most | 9-19 ms | 8 M/s |
| The same with `--direct` | It commits **8.8 M/s** at most, with a backlog | Not measured | 20 M/s |
| Large, at 4 M/s (two runs) | **1.2 and 1.6 M/s** | Not measured | p99 20 ms |
| `direct`, one core: reading rows of 64 B; of 64 KiB; a dataset's 8-byte values | **1.5-1.6; 5.3-5.9**; 8.1-9.3 GB/s | | 3.5; 10; 8 GB/s |
| A million domains: create; open; a peer's memory (one run) | 10.7 s; 1.4 s; 247 MB | | 15 s; 3 s; 400 MB |
| `submit`, headline: p99 idle; with a fault a second; beside 32 busy programs (one run) | 0.16-0.28; 0.19, 0.35 and **1.0**; 8.3 ms | 3.1-7.3; 3.7-6.4; 22 ms | 0.4; 0.5; 8 ms, within a tenth |
| A peer's private memory under a backlog, with the benchmark's own (one run) | **84 MB** | | 64 MB |

## Heavy loads on memory

These are single runs of `fablock-bench --fabric shm --api submit --warm-up 1`, for 2 or 3 s on an idle AMD EPYC virtual machine of 32 cores. [Stewards](../docs/stewards.md#on-memory) carried the rows in all but the first.

| Further options | Rows a second | p99 |
|---|---|---|
| None | 400,000 | 0.29 ms |
| `--rate 1000000` | 1.0 M | 7.4 ms |
| `--rate 4000000` | 4.0 M | 12 ms |
| `--rate 8000000` | **6.1 M** | A backlog |
| `--rate 10000000 --direct` | **8.8 M** | A backlog |
| `--rate 4000000 --peers 256 --domains 65536` | **1.2 M** | A backlog |
| `--peers 256 --domains 65536` | **300,000** | A backlog |

## Separate machines

These figures come from `scripts/machines`, on 32 virtual hosts of 2 cores and 12 servers of 4, about 2 ms apart. There are three mirrors on disk, TLS, 4 stripes unless stated, and a warm-up of 1 s. Traffic goes through tunnels that use those cores.
The hosts lost 1 to 8% of their time to steal, and the p99 follows that. The leaders were put on the four servers with the least steal. NATS syncs its disks, and has [an easier job](../docs/benchmark.md#nats), with 64 senders and a stream for each host.
Times are in ms. A list is of three seeds, and any other figure is of one run.

| Measure | Result | Others, on the same machines | Target |
|---|---|---|---|
| Headline, 30 s: p50 | 17, 16, 15 | NATS: 18, 19, 16 | |
| Its p99 | 88, 47, 35; in the first second, up to 490 | NATS: 50, 185, 41 | 30: **missed** |
| Its p99 until a follower has the row, 12 s | 53, 43, 52 | | 45: **missed** |
| Blocking `append`, from 32 threads a peer | 128,000/s | | 160,000/s: **missed** |
| Longest wait when a steward is killed | 275, 344, 321 | | 250: **missed** |
| When a leader is stopped on purpose | 281, 188, 206 | | 100: **missed** |
| When a leader's machine is cut off | 643 | | 400: **missed** |
| When 32 peers are killed, and then a leader is cut off | 583, 559, 617 | | 1,500: met |
| Large at 600,000/s, with [relays](../docs/relay.md) and a warm-up of 6 s | p50 37, p99 118 | | |
| 1,024 peers and 65,536 columns at 400,000/s, with relays and 2 stripes | Waits of over 13 s. The run was stopped before its audit ended | | 100: **missed** |
| 1,024 peers and 4,096 columns at 100,000/s, with relays and 2 stripes | The first rows wait 9 s, and later ones a median of 120. A failover takes 2.7 s, and no peer is revoked | | |

[The journal](stewards-on-machines.md) has the other runs, and what limits each load.

### The large load and growth

These are of 0.6.0, on the same kinds of machine, with 256 peers, 65,536 columns, relays and no leader placed by hand. Each is one run, in which some servers lost half of their time to steal.

| Load | Result | Target |
|---|---|---|
| 4 M rows a second on 12 stripes and 12 servers, for 20 s | 3.86 M a second, with a p50 of 92 ms and a p99 of 3.3 s. NATS had 37 and 265 ms | 40 and 265 ms: **missed** |
| 24 stripes on six servers that become twelve, at 600,000 rows a second with part of the mixed load | The moves took 255 s. The six could not carry that load, and some rows waited for minutes | No wait over 500 ms: **missed** |

[The journal](where-the-time-goes.md#stage-3) has the other runs.

## What a disk must give

In 0.6.0 each mirror writes about 175 to 195 bytes for a row of 64, as measured with the large load on 44 machines. The lower figure is from a run that met few checkpoints, so plan for the higher.

## Retention

These are the p99 times of three runs of the headline load with `--api submit`, on one machine of 32 cores.

| Where | No limit | `--retain` |
|---|---|---|
| Shared memory | 159, 160, 153 µs | 2,490, 179, 199 µs |
| Four stripes of three mirrors, with their files in memory | 14.6, 11.4, 12.3 ms | 13.0, 12.4, 12.9 ms |

## The tools

These are single runs of `bench/bulk/time_tools.py` on a 32-core virtual machine with ext4. No command took more than 121 MiB of memory.

| Seconds | A plain copy and a sync | `check` | `backup` | `restore` |
|---|---:|---:|---:|---:|
| 20 GB by path, not cached | 53.2 | 4.8 | 30.1 | 10.9 |
| 3 GB by path, cached | 2.7 | 0.3 | 2.1 | 1.0 |
| 5 GB through three mirrors on loopback | 9.3 | 7.9 | 7.1 | 1.4 |

A writer's longest wait during a backup was 50 ms by path. Through mirrors it was 26 ms for `submit`, and 192 to 278 ms for `lock()`.
Growing a full column of 256 MiB in `/dev/shm` took 0.9 s, or 1.4 s over loopback. Its writers [wait only for the end of that](../docs/capacity.md#growing).
