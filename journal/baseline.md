# Baselines

## Commit 354f4fdc, under the benchmark that judges the new append path

The library is that of 354f4fdc, unchanged. The benchmark is the reworked one of [faster-harness.md](faster-harness.md). Compare later libraries with these figures, and not with older ones,
which had no warm-up.

**Method.** `scripts/compare targets`, on a 32-core AMD EPYC virtual machine that ran nothing else, in two sittings. Servers' files were on ext4, all on one virtual disk. Runs have a warm-up of 1 s, and
last 10 s through servers and 3 s on memory. Values are in the order of the seeds, 1 to 3, and times are in ms. *First* is the first second's p99. No run of fablock found a wrong answer.
The first sitting came before the peers' page faults were staggered, which changes only the set-up. It had the mirrored headline, the reading, the million domains, the idle peer, the round trips and the ceiling,
and seed 1 of the large loads and of the two rates on memory.

### Through mirrors

| Row | Committed | p99 | First | Longest sync | Processor, µs a row | Target |
|---|---|---|---|---|---|---|
| Headline, 4 stripes | 399, 394, 360 k/s | 85, 255, 1,514 | 200, 185, 209 | 39, 356, 330 | 52, 47, 48 | 20: missed |
| 64 peers at 100,000/s | 99.7, 98, 99.5 k/s | 32, 155, 99 | 89, 99, 83 | 16, 74, 43 | 235, 227, 227 | 2 M/s at 60: missed |
| At 200,000/s, seed 1 | 199 k/s | 70 | 112 | 42 | 109 | |
| 8 peers on 7 cores at 200,000/s | 200, 200, 199 k/s | 32, 24, 39 | 85, 64, 89 | 8, 6, 8 | 25 | 1.2 M/s at 60: missed |
| At 600,000/s | 566, 538, 543 k/s | 1,950, 2,768, 2,726 | 935, 1,401, 1,162 | 15, 12, 15 | 9.7, 10, 9.7 | |
| Large at 1 M/s, seed 1 only | Not done in 120 s | | | | | 100: missed |

The large run made its columns in 10 s and started its peers in 24 s, so it is the load or its aftermath that does not end. The headline's two long syncs were not of the log, whose longest writes took 39, 31 and 22 ms.
Those runs came just after the large run's files had been deleted, which may have kept the disk busy. That was not tested.

### Rivals, on the same disk

| Row | Committed | p99 | First |
|---|---|---|---|
| NATS 2.10.27, 4 clusters of 3, synced, headline | 390, 390, 391 k/s | 573, 427, 401 | 407, 405, 371 |
| The same with a stream for each host | 398 k/s | 757, 519, 470 | 153, 87, 81 |
| Never synced | 399, 400, 399 k/s | 23, 24, 22 | 27, 25, 23 |
| Synced, 8 peers and one cluster on 7 cores, at 1.8 M/s; at 2.4 (seed 1 only) | 1.8; 2.39 M/s | 56; 91 | 66; 129 |
| Valkey's XADD, 4 shards of 3, synced, headline | 396, 397, 397 k/s | 112, 127, 146 | 171, 111, 141 |

NATS syncs for each message, so it is fast with few senders and slow with 64. Its two messages in flight were not tuned. A review had measured 1.2 M/s on 7 cores, which became our target; **it does better than that.**
On separate machines that review found a stream for each host much the faster (57 ms against 502). Here, with one disk, it was not. NATS's highest rate with 64 peers was not measured, for lack of time.

### On memory

| Row | Committed | p99 | First | p99 with no lock | Target |
|---|---|---|---|---|---|
| `lock`, seeds 1-10 | 400 k/s | 0.118, 0.103, 0.121, 0.106, 0.101, 0.108, 0.106, 0.090, 0.103, 0.104 | 0.09-0.24, and once 3.4 | 0.043-0.056 | Met: median 0.105 |
| `append`, seeds 1-10 | 400 k/s | 0.229, 0.152, 0.148, 0.146, 0.148, 0.143, 0.151, 0.141, 0.143, 0.137 | 0.14-0.23 | 0.059-0.069 | Met: median 0.147 |
| `lock`, `--steal 4` | 388, 388, 390 k/s | 175, 163, 132 | 186, 19, 104 | 1.6 | 20: missed |
| `append`, `--steal 4` | 256, 289, 291 k/s | 3,221, 2,877, 2,861 | 1,913, 1,749, 1,942 | 1.6 | 20: missed |
| `lock`, `--busy 32` | 111, 126, 163 k/s, with timeouts | 4,127, 3,934, 3,733 | 2,869, 2,231, 1,493 | 6.7, 6.6, 5.3 | 400 k/s: missed |
| `submit` at 1 M/s | All | 1.25, 0.78, 0.45 | 10.7, 6.2, 5.2 | | 8 M/s at 2: missed |
| At 1.4 M/s | All | 5.0, 2.6, 4.0 | 24, 5.3, 13 | | |
| `--direct` at 1.4 M/s | All | 1.2, 0.45, 0.51 | 14, 7.4, 14 | | 20 M/s at 2: missed |
| At 2 M/s | 1.98, 1.99, 2.0 M/s | 61, 4.1, 3.1 | 38, 21, 26 | | |
| Large at 4 M/s | 359, 17, 306 k/s, with timeouts and 7, 8, 11 revocations | 20,670, 12,046, 17,515 | 21,743, 21,274, 18,656 | | 20: missed |

**`lock` and `append` already meet their targets on a machine this quiet,** where steal was under 0.3%. The collapses that were seen before came with about 3%, and `--steal 4` shows them. So judge a fix by those rows.
The rates and the large load have no run without a lock beside them, since under `submit` that would time the library's queue too. The ceiling in [faster-harness.md](faster-harness.md) stands in for it.

| Row | Result | Target |
|---|---|---|
| Reading on `direct`, GB/s: rows of 64 B | 0.94, 0.92, 0.90 | 3.5: missed |
| Rows of 64 KiB | 3.64, 3.63, 3.59 | 10: missed |
| A dataset's 8-byte values | 4.61, 4.64, 4.64 | 8: missed |
| A million domains on `direct`, the three runs side by side: create | 50.1, 50.4, 50.8 s | 15: missed |
| Open; memory | 9.3, 9.1, 9.1 s; 2,123 MB | 3; 400: missed |

### Floors

| Row | Result | First | With no lock | Floor |
|---|---|---|---|---|
| `sim`: accesses for an idle acquire; again | 6; 2 | | | 6; 2 |
| `sim`: p99 at the headline load, µs | 9.92, 9.95, 9.92 | | | 10 |
| `sim`: 256 peers, 65,536 columns, Zipf 0.8, 4 M/s, µs | 12.4, 12.5, 12.2 | | | 12 |
| `submit`, idle: p99 | 0.130, 0.117, 0.131 | 0.65, 0.32, 0.33 | 0.058-0.067 | 0.4 |
| With a fault a second | 0.166, 0.205, 0.297 | 1.14, 0.82, 0.90 | 0.063-0.081 | 0.5 |
| With `--busy 32` | 7.24, 7.62, 7.55 | 9.1, 8.4, 7.7 | 5.5-6.8 | 8 |
| An idle peer, % of a core | 0.37, 0.40, 0.38 | | | 1 |
| Private memory with 20 M/s offered, the benchmark's included | 45, 65, 64 MB | | | 64 |
| A lone server: round trips for an idle acquire; append | 1; 2 | | | 1; 2 |

The floor for 256 peers holds only for that load. With 4,096 columns at Zipf 0.99, which I tried first, the busiest column is overloaded and the p99 is 19-24 ms.

### A published figure that was wrong

The manual gave 71-80 ms for 8 peers through three mirrors with `--durable`. Those runs had the default folder, which was tmpfs. Runs of 2 s, in turn:

| Folder | p99 | Longest sync |
|---|---|---|
| ext4 | 95, 95, 106 | 4.3, 5.2, 4.7 |
| tmpfs | 72, 75, 74 | 1.6, 1.3, 1.0 |

## The first baseline: a recoverable bakery

**Commit `5bf840a`** runs the whole job on Lamport's bakery with both full scans. Later versions are measured against it.
The same algorithm is `--lock bakery` today.

Recovery needed almost nothing: a flag is signed by its life and reads as zero once that life is revoked, and a record
found "owned" on entry means dirty. That is the bakery's charm, and it is why every rival here recovers the same way.

At the headline load in the simulator it took 130 accesses an acquire, with a median wait of 114 µs and a p99 of 466 µs.
Two scans of 63 slots at 600 ns are 76 µs before any contention. A peer gets a request every 160 µs, so half of its
requests also queue behind its own last one. No tuning closes a gap of forty times; the scan had to leave the common path.

Everything above the lock was written against one small interface (`Protocol` and `DomainLock`), so the change of
lock touched no other layer, and the rivals share the membership, the record and the append code for free.
