# Where the time goes

This entry gets a table for each stage of the round. `scripts/meter` records each machine, and `scripts/time-table` makes the tables. The first part is the starting point, from before the round's first change. Its "spikes" were throwaway patches, whose figures are now in the entries of the changes that came from them.

## Before stage 1

These are single runs on 32 hosts of 2 cores and 12 servers of 4, with three mirrors on disk, TLS and `scripts/machines`, in three sittings on different machines. Traffic crosses a tunnel that uses the machines' own cores.
*Stolen* time is what the hypervisor took. It differed from 0 to 2.6 cores between servers, and moved from minute to minute. *The spikes* are trial patches for light senders and dense storage, merged at an early state, with the store in which the log is the data. *All four* adds those for small answers and leaders that move, and keeps pages in place.

### The limit

| Measured on idle machines | Typical | Range over machines |
|---|---|---|
| A round trip; its p99 | 2.0 ms; 6.8 ms | 1.5-4.3; 3.4-15.6 |
| A sync of 64 KiB | 0.24 ms | 0.18-1.3 |
| A disk; one stream over a link | 310 MB/s; 190 MB/s | 139-376; 102-316 |
| A packet, under load | 50 µs of a core | |

A row needs two round trips and a sync, or 4.3 ms. One core pays for 20,000 packets a second, which allows each host one exchange with each server every 4 ms. So **the least wait is about 8 ms, and about 20 at the p99.**
A row of 68 bytes reaches three of 12 servers, so links of 200 MB/s allow **about 12 M rows a second,** and the disks 18. These are calculated. Twice the limit is 16 ms, 40 at the p99, and 6 M rows a second.

### How long it took

Times are in ms. The hosts' column gives the p99 of the median host, of the host at 90%, and of the last.

| Sitting | Load | Code | Committed | p50 | p99 | Hosts | Remarks |
|---|---|---|---|---|---|---|---|
| 1 | Headline | bdf3a155, twice | All | 43, 50 | 181, 345 | 170, 177, 284; 345, 355, 372 | The first rows waited 1.6 and 2.8 s |
| 1 | | NATS | All | 22 | 202 | | |
| 1 | Large, 1 M/s | bdf3a155 | 1.0 M/s | | | | **Some rows waited 15 s.** Mirrors took the lead 35 times on 12 stripes, counting the start |
| 1 | Large, 4 M/s | bdf3a155 | **1.6 M/s** | | | | The longest wait grew by a second each second |
| 1 | | NATS | 2.5 M/s | 28 | 5,117 | | One server lost 2.5 cores |
| 2 | Headline, placed | bdf3a155 | All | 21 | 103 | 89, 103, 169 | |
| 2 | | The spikes | All | 17 | 159 | 161, 169, 173 | One leader's machine lost 2.6 cores |
| 2 | Large, 2 M/s | The spikes | All | 47 | | 1,581, 1,917, 2,026 | The start's backlog lasted 9 s |
| 2 | The same, placed | The spikes | All | 44 | | 340, 365, 478 | Three leaders' machines lost over a core |
| 2 | Large, 4 M/s | The spikes | 3.95 M/s | 88 | | 13,900, 14,900, 15,400 | The stripe whose leader lost 1.3 cores sent half as much as the others |
| 2 | The same, placed | bdf3a155 | **2.4 M/s** | | | | The longest wait grew by a second each second |
| 2 | | **The spikes** | **4.0 M/s** | 120 | 2,953 | 2,911, 3,355, 3,741 | The start's backlog was still draining after 22 s. The audit of all rows found no violation |
| 2 | | The spikes, with pages in place | 3.65 M/s | 1,642 | | 6,700, 7,400, 20,600 | |
| 2 | | NATS, which elects its own leaders | 3.9 M/s | 20 | 184 | | |
| 2 | 1,024 peers, 400,000/s, placed | The spikes | All | 66 | | 254, 318, 484 | The first rows waited 2.3 s |
| 3 | Headline | bdf3a155 | All | 25 | 70 | | |
| 3 | | All four, with relays and fixed leaders | All | 22 | 100 | 96, 108, 116 | |
| 3 | | The same, with leaders that move | All | 19 | **59** | 51, 72, 82 | |
| 3 | Large, 2 M/s | bdf3a155 | **1.8 M/s** | 545 | | 11,200, 12,200, 12,600 | |
| 3 | | All four, with fixed leaders | **All** | 49 | | **279,** 298, 330 | The start's backlog lasted 3 s |
| 3 | | The same, with leaders that move | All | | | | **Rows waited 1.3 s after one hand-over, and 5.5 s after another** |
| 3 | | NATS | All | 21 | 123 | | |
| 3 | Large, 4 M/s | All four, with fixed leaders | **3.55 M/s** | 1,118 | | 7,500, 7,900, 8,300 | Leaders' machines used 2.6 to 3.3 cores, and the others 1.4 to 1.8 |
| 3 | | The same on 12 stripes, with leaders that move | 2.85 M/s | 4,706 | | 21,800, 23,200, 23,500 | Four servers lost 1 to 2.1 cores |
| 3 | | NATS | 3.9 M/s | 26 | 326 | | |

*Placed* means that the leaders were put by hand on the servers that had lost least, with 8 stripes for the large load and 4 otherwise. The other large runs had 12 in the first two sittings, and 8 in the third. All large runs had relays. Where a row has no p99, its p50 is the median host's.
NATS has the easier job of docs/benchmark.md, with 64 senders and a stream for each host. Of the large runs, only the one that says so reached its audit.
Before a large load, creating the columns took 23 to 69 s, and starting the peers 22 to 45 s.

### What the machines did

Each figure is for the median machine, in cores unless it has a unit.

| | bdf3a155, 1 M/s | bdf3a155, 1.6 of 4 M/s | The spikes, 4 M/s, placed | All four, 3.55 of 4 M/s | NATS, sitting 1 |
|---|---|---|---|---|---|
| Server: computing | 1.55 | 1.76 | 1.74 | 2.02 | 1.16 |
| Of that, checkpoints | 0.19 | 0.31 | 0.09 | 0.35 | |
| Sending, in the tunnel | 1.06 | 1.03 | 0.92 | 1.00 | 0.70 |
| Waiting for the disk | 0.07 | 0.08 | 0.06 | 0.08 | 0.42 |
| Stolen; idle | 0.71; 0.67 | 0.50; 0.58 | 0.36; 0.88 | 0.26; 0.65 | 0.52; 1.29 |
| Packets a second | 21,000 | 15,000 | 15,000 | 9,300 | 6,500 |
| Disk: MB/s; busy | 71; 35% | 119; 37% | 94; 23% | 151 | 130; 63% |
| Host: computing; sending | 0.79; 0.46 | 0.68; 0.36 | 0.70; 0.26 | 0.77; 0.20 | 0.03; 0.10 |
| Packets a second | 6,300 | 4,500 | 2,900 | 1,800 | 650 |
| Bytes sent and received for a committed row | 110; 86 | 200; 150 | 85; **88** | 97; 12 | 54; 0.4 |

### Why the last were last

The hosts finish together, so the tail is a stripe's or a column's, and not a host's.

1. **A hot column never reaches its steward.** From a cold start its senders queue for its lock, and keep the office out. This is the same collapse that a lock, a large row or a dataset's packing sets off on one machine.
2. **A leader on a slow machine keeps the lead, or takes it back.** One quarter of the rows wait for it, or one twelfth, so it sets the p99. In one run a stripe changed its leader seven times, back and forth with a machine that lost 2.3 cores. Moving leaders helped the headline in one pair of runs, but at the large load a hand-over costs more than it saves.
3. **The start.** Little is committed in the first second, and near the limit that backlog takes many more to drain.
4. **Servers are busy with fixed costs.** They are nearly as full at 1 M/s as at 4. Three stripes' threads wake for each packet, and 17% of one server's time went on clearing fresh pages. Threads spent two to three times as long waiting for a core as running.
5. **Answers are as large as the rows.** A host receives 88 bytes for each row, where a verdict needs about 4. That is about a third of what a leader sends.

The disks were never the limit. The phases of a single row were not measured, since nothing records them yet.

### What stands in the way after the spikes

**The servers' processor time.** With all four, a row costs the twelve servers 8.8 µs together, tunnel included. With bdf3a155 it is about 16, and with NATS about 6. Holding 4 M/s with slack for skew and steal needs about 6, by calculation.
Cutting the packets by over a third did not make the tunnel cheaper, so at this rate it probably pays for bytes. A leader's machine spends its cores as follows. The remedies are guesses.

| Part | Cores | What might remove it |
|---|---|---|
| The tunnel | 1.0 | Rows are 72 bytes, but 97 come in and 88 go to each follower. One follower could pass entries on to the other |
| Clients' sockets; the core; the steward | 0.44; 0.35; 0.35 | Each row crosses the loopback twice between a server and its steward, and three threads. Shared memory could carry those reads and writes |
| The mirrors' sockets | 0.35 | One thread and one connection for all of a machine's stripes |
| Checkpoints; fresh pages; the log | 0.35; 0.10; 0.08 | Direct writes of whole pages from fixed pools, or putting the sorting off. With the log as the data, checkpoints took 0.09 |

Leads also need spreading. With 8 stripes a third of the servers were half idle, and with 12 a slow machine's lead had nowhere to go but a full one.

## Stage 1

### The questions

One machine of 32 cores cannot run the large load: the trial needed 38 cores for 3 M rows a second with no mirrors. Its packets also cost a tenth of a real one, and no core is slower than another. So only the 44 machines of the target can say:

1. With no fall-back, light rows, dense passes and short frames, are 3 M rows a second carried with no backlog? Are 4?
2. What does a row now cost the servers, and which thread is next?
3. Do leaders that move help at this load, or does each hand-over cost more than it saves?
4. How does the wait compare with NATS's, on the same machines in the same hour?

### How long it took

There were two sittings, on other machines, and every figure is one run. The servers' machines were slower than before: in each run two to four of the twelve lost over a core to steal, and some lost 2.8. All runs had relays, and nobody placed leaders. Times are in ms.

| Sitting | Load | Code | Committed a second | p50 | p99 | Remarks |
|---|---|---|---|---|---|---|
| 1 | Large, 3 M/s, 12 stripes, 20 s | No short frames; the leaders' first rule | 1.5 and 1.8 M, counting the drain | 2,080 and 5,654 | 25,233 and 15,703 | About 60 hand-overs. The leads ended on four or five machines |
| 1 | | Short frames, mended credit; **fixed leaders** | 2.5 M, counting the drain | 92 | 9,261 | Eleven stripes held. The twelfth's leader lost 2.2 cores |
| 1 | | The same, with the leaders' second rule | 2.4 M | 295 | 12,784 | 34 hand-overs left twelve leads on seven machines |
| 1 | The same on 8 stripes | | 2.4 M | 118 | 11,442 | Two leads shared a machine while a good one had none |
| 1 | The same rate | NATS | 2.98 M | 32 | 1,984 | |
| 2 | **Large, 3 M/s, 12 stripes, 30 s** | 693ca346, with the third rule | **All: 2.96 M, with no timeout** | 98 | **3,825** | The start's backlog lasted 18 s. After it a host's longest wait in each second was 450 to 1,000. The audit verified 99 million rows |
| 2 | | NATS | 2.99 M | 30 | 254 | |
| 2 | The same on 8 stripes | 693ca346 | All, 5 s late | 78 | 5,536 | The backlog had gone after 10 s, and a stripe fell behind again after 25. One peer was revoked. We stopped it before its audit had ended |
| 2 | Large, 2 M/s, 8 stripes | | All | 74 | 1,116 | The start's backlog lasted 8 s |
| 2 | Large, 4 M/s, 12 stripes | | **1.9 M** | 9,563 | 21,408 | 39 hand-overs, about 200 revocations and 53 million timeouts. We stopped it before its audit had ended |
| 2 | Large and mixed, 1 M/s, 12 stripes, 20 s | | **About 0.6 M while the load ran** | 502 | 39,259 | Locks and appends waited 25 s, and there were 92 revocations. The limits took the creation to 137 s. Only 20 hosts had reported when we stopped it |
| 2 | Headline, 4 stripes | | All | 28 | 192 | The first second's p99 was 282 on the median host |
| 2 | | NATS | All | 22 | 159 | |

Where there was no audit, the figures are the median host's. No audit found a violation.

The limit is as before, by the same count: 8 ms, 20 at the p99, and 12 M rows a second. We did not measure the idle machines again. So at 3 M/s the median is **twelve times the limit,** and the rate a quarter of it.

### The table for 3 M rows a second

This is `scripts/time-table` for the bold run. *Sending* is the tunnel's program with the kernel's workers, which also do a little for the disk. Machines 0 to 11 are the servers, and the other three are the hosts with the worst p99.

| Committed a second | p50, ms | p99, ms | Timeouts | Violations |
| --- | --- | --- | --- | --- |
| 2,955,304 | 98.3 | 3,825 | 0 | 0 |

| A row's phases, ms | queued | sent | judged | committed | answered |
| --- | --- | --- | --- | --- | --- |
| At the p50 | 23.2 | 7.59 | 18.2 | 25.9 | 21.6 |
| At the p99 | 2,772 | 15.5 | 246 | 64.7 | 791 |

| Stripe | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 3,490 | 1,879 | 336 | 8,053 | 1,476 | 1,879 | 302 | 671 | 4,027 | 336 | 336 | 738 |

| Hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Its peers were ready, s | 48.5 | 48.6 | 48.6 |
| Its rows were answered, s | 81.8 | 81.9 | 82.0 |
| It had audited, s | 113 | 122 | 137 |
| p50, ms | 86.0 | 147 | 287 |
| p99, ms | 3,792 | 4,270 | 5,352 |
| The first second's p99, ms | 3,792 | 4,748 | 5,570 |

| Servers | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 1.65 | 1.92 | 1.93 |
| Sending | 0.99 | 1.22 | 1.29 |
| Waiting for the disk | 0.09 | 0.13 | 0.16 |
| Stolen | 0.28 | 1.47 | 2.04 |
| Idle | 0.86 | 1.08 | 1.19 |
| Threads that wait for a core | 4.10 | 8.10 | 8.48 |
| Packets a second | 10,451 | 15,668 | 25,176 |
| Of those, sent again | 1.67 | 13.1 | 15.8 |
| Sent, MB/s | 44.7 | 91.5 | 92.6 |
| Disk, MB/s | 122 | 153 | 158 |
| Disk busy, % | 31.4 | 46.3 | 54.2 |
| `fablock-steward/fablock-tasks` | 0.27 | 0.40 | 0.42 |
| `fablock/fablock-ckpt` | 0.11 | 0.13 | 0.13 |
| `fablock/fablock-log` | 0.16 | 0.18 | 0.20 |
| `fablock/fablock-mirror` | 0.47 | 0.49 | 0.50 |
| `fablock/fablock-net` | 0.38 | 0.50 | 0.55 |
| `fablock/fablock-server` | 0.24 | 0.29 | 0.36 |
| `fablock/fablock-warm` | 0.04 | 0.05 | 0.08 |
| `fablock/fablock-gauge` | 0.01 | 0.02 | 0.03 |

| Servers together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 9.95 | 204 | 277 | 521 |

| Hosts | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 0.62 | 0.81 | 0.85 |
| Sending | 0.23 | 0.27 | 0.31 |
| Waiting for the disk | 0.00 | 0.00 | 0.00 |
| Stolen | 0.02 | 0.47 | 1.01 |
| Idle | 1.00 | 1.24 | 1.28 |
| Threads that wait for a core | 4.14 | 8.68 | 13.6 |
| Packets a second | 2,500 | 2,562 | 2,779 |
| Of those, sent again | 0.15 | 1.22 | 12.0 |
| Sent, MB/s | 7.79 | 7.85 | 7.88 |
| Disk, MB/s | 0.00 | 0.00 | 5.03 |
| Disk busy, % | 0.00 | 0.01 | 0.43 |
| `bench-peer/bench-peer` | 0.30 | 0.36 | 0.37 |
| `bench-peer/fablock-tasks` | 0.40 | 0.44 | 0.48 |
| `bench-peer/fablock-urgent` | 0.03 | 0.04 | 0.04 |
| `fablock/fablock-relay` | 0.10 | 0.11 | 0.11 |
| `fablock-bench/fablock-bench` | 0.02 | 0.02 | 0.02 |
| `kdamond.0/kdamond.0` | 0.01 | 0.02 | 0.02 |
| `python3/python3` | 0.01 | 0.02 | 0.02 |

| Hosts together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 9.31 | 83.8 | 10.5 | 1.71 |

| Machine | computing | sending | stolen | idle | queued | disk_busy | packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| m0 | 1.25 | 0.81 | 1.27 | 0.56 | 7.23 | 0.46 | 8,939 |
| m1 | 1.65 | 0.99 | 0.41 | 0.86 | 5.29 | 0.31 | 10,451 |
| m2 | 1.70 | 1.05 | 0.20 | 0.95 | 4.51 | 0.32 | 10,912 |
| m3 | 0.72 | 0.59 | 2.04 | 0.52 | 4.10 | 0.54 | 2,775 |
| m4 | 1.92 | 1.29 | 0.28 | 0.45 | 8.48 | 0.22 | 25,176 |
| m5 | 1.93 | 1.22 | 0.13 | 0.66 | 8.10 | 0.24 | 15,668 |
| m6 | 1.65 | 0.99 | 0.06 | 1.19 | 3.24 | 0.26 | 12,008 |
| m7 | 1.60 | 0.91 | 0.72 | 0.67 | 5.89 | 0.42 | 8,475 |
| m8 | 0.73 | 0.60 | 1.47 | 1.04 | 2.08 | 0.43 | 2,785 |
| m9 | 1.69 | 1.03 | 0.08 | 1.08 | 3.73 | 0.27 | 11,189 |
| m10 | 1.66 | 1.06 | 0.07 | 1.07 | 3.69 | 0.30 | 12,138 |
| m11 | 1.44 | 0.94 | 0.43 | 1.05 | 3.80 | 0.33 | 10,149 |
| m12 | 0.48 | 0.19 | 0.02 | 1.26 | 2.78 | 0.00 | 2,528 |
| m32 | 0.57 | 0.25 | 0.73 | 0.43 | 8.68 | 0.00 | 2,379 |
| m21 | 0.59 | 0.24 | 1.01 | 0.16 | 13.6 | 0.00 | 2,263 |

### Why the last were last

The hosts again finish together, so the tail is a stripe's.

1. **The start.** The first second committed under half of its rows, and a stripe whose leader has little to spare needs 18 s to catch up. That alone sets the p99 here, where 2.8 of its 3.8 s are spent in the sender's queue.
2. **Slow machines.** Machines 3 and 8 lost 2.0 and 1.5 cores, and rightly led nothing. But machines 4 and 5 then led two stripes each, and had about half a core idle. With twelve leads on twelve machines a slow one costs another its slack.
3. **Waiting for a core,** though a core is idle on average. On a typical server and on a typical host, four threads are waiting at any moment. The grid makes them all wake at once. We take that, with the step of 12 ms, to be why a typical row spends 23 ms queued and 22 ms being answered, and why half a round trip takes 7.6 ms and not 1.

### What changed, and what stands in the way

| For a row | Format 5 | The spikes | Now | Must |
|---|---|---|---|---|
| The servers' processor time, µs | About 16 | 8.8, at 3.55 M/s | 9.95, at 3 M/s. NATS had 8.4 on these machines | 6 |
| A mirror's disk, bytes | 345 | | 174 | 190 |
| Answers, bytes | 86-150 | 12 | 9.4 | 15 |
| A server's packets a second | 15,000-21,000 | 9,300 | 10,500 | |

The disk's figure is flattering, since a log of 1 GiB meets few checkpoints in 30 s. With logs a quarter as long it was 195, in the first sitting.

**The servers' processor time is still what stands in the way.** It is spread thin: in a profile, no function of ours had 2% of a machine. The tunnel takes 1.0 core, the mirrors' sockets 0.47, the clients' 0.38, the steward 0.27, the core 0.24 and the disk's threads 0.27.
Most of that is paid for each packet and each wake-up, so stage 2's trunks, shared threads and rare beats come next. Stripe 0's leader has 25,000 packets a second, of which beats are about 9,400.

## Stage 2

### The questions

A quarter of the target asks each server for the same work as the whole: 3 servers with 3 stripes, 16,384 columns and a quarter of the rows, from all 32 hosts and 256 peers. The hosts then need one core each. So that smaller cluster answers the first two, and only the last two need all 44 machines.

1. Where packets are as dear as on these machines, which functions have a server's time, and what happens in the first seconds?
2. What does each change of this stage gain there by itself?
3. Are 4 M rows a second held, and is the mixed load? What happens at twice the rate?
4. What do faults cost at peak traffic, and does a loss of power on all three mirrors lose a confirmed row?

### On the quarter

There were two sittings, on other machines, and every figure is one run of 17 to 22 s. Times are in ms. *Midway* has trunks, quiet peers, larger passes and the steward's Unix sockets, but no loans and the leaders' third rule.

| Code | Rows a second for each stripe | Committed | p50 | p99 | Servers' µs for a row | Remarks |
|---|---|---|---|---|---|---|
| Stage 1, three runs | 250,000 | All | 88, 57, 79 | 401, 260, 243 | 9.2 in the first | The last two ran under a profiler. Peers were ready after 18 to 22 s |
| Stage 1 | 333,000 | 251,000 | 2,366 | 15,771 | 9.5 | Each server had 0.4 to 0.7 cores idle |
| Midway | 250,000 | All | 30 | 124 | 7.6 | Peers were ready after 10 s |
| Midway | 333,000 | 278,000 | 68 | 9,798 | 6.8 | Two servers lost 1.7 cores. The third led two stripes, at a p99 of 151 |
| Midway, with limits | 333,000 | All, late | 43 | 6,191 | 6.0 | One leader lost 1.4 cores, and did not move. The other stripes had 130 |

The profile was flat: no function of ours had a tenth of a core. A server was half as busy while peers merely started, so fixed costs ruled. A first touch of memory is very dear there, and shows as steal: the thread that warms memory burnt a whole core for 4 s.
The quarter hid the start. Its first second's p99 was 143, where the 44 machines' was over 1,000. [cost-of-a-row.md](cost-of-a-row.md) and [steward-pace.md](steward-pace.md) have what was changed.

### How long it took

This was one sitting of 44 machines, with relays, and nobody placed leaders. Every figure is one run. *First* is the code after loans had landed, and *later* is 14 minutes of work on, with narrow holds and leaders that left a robbed machine sooner.

| Load | Code | Committed a second | p50 | p99 | First second's p99 | Remarks |
|---|---|---|---|---|---|---|
| **Large, 4 M/s, 30 s** | First | **All: 3.97 M, with no timeout or revocation** | 51 | **734** | 1,051 | The two stripes whose leaders were robbed had 1,342 and 2,147, and the others 268 to 738 |
| | Later | All: 3.94 M | 90 | **3,163** | 3,762 | The start's backlog lasted 20 s. Two machines had two leads each. After it a host's longest wait in each second was 205 to 364 |
| | NATS, from 64 senders | 3.99 M | 25 | 214 | 216 | |
| Large, 8 M/s for 10 s | Later | **4.8 M,** counting the drain | 598 | 7,801 | | Nobody was revoked. Stage 1 fell to 1.9 M at half this offer |
| Large, 2 M/s, with limits and eight followers | First | All | 30 | 75 | 369 | The median host's, over 8 s |
| Large and mixed, 2 M/s | First | **0.65 M,** counting the drain | 288 | 34,494 | | `lock` had a p50 of 3.4 s, and a creation 15 s |
| Only the mix's appends and large rows | Later | All, 3 s late | 50 | 4,547 | | Two machines got a second lead. Followers had a p50 of 1.7 s |
| Only its 100 cold locks and 20 truncations a second | Later | **0.93 M,** counting the drain | 826 | 12,885 | | The hosts had 0.01 cores idle. 1,000 locks caused 10,000 visits to locks |
| Headline, 20 s | Later | All | 19 | 64 | 124 | The median host's p99 was 39 |
| | NATS | All | 16 | 57 | | |
| 1,024 peers, 400,000/s, 15 s | Later | All | 97 | 2,164 | 2,512 | The start's backlog lasted 10 s, and then the longest waits were 117 to 240. Starting took 41 s |

All but the run with limits and followers were audited, with no violation. One further mixed run reported 32, each of them that one host's accounts never came: our time limit had ended that host. Four more runs were lost to a script whose machines drifted apart.
Starting 256 peers took 12 to 15 s.

The limit is as before: 8 ms, 20 at the p99, and 12 M rows a second. So at 4 M/s the better run's median is **six times the limit,** and the highest rate is 40% of it.

A second sitting, on other machines, had the stage's last code. It keeps bound rows at their steward, and gives a machine a second lead only if the first is 80% full. Three servers lost 0.7 to 1.1 cores.

| Load | Committed a second | p50 | p99 | Remarks |
|---|---|---|---|---|
| Large, 4 M/s, 30 s | All but 9 rows, 4 s late | 117 | **7,080** | The three robbed machines gave their leads up. The three that got a second lead had 0.5 to 0.9 cores idle, and four stripes fell 9 s behind. The audit found no violation |
| NATS, from 64 senders | 3.98 M | 41 | 260 | |
| Valkey's `APPEND`, from 64 senders, 15 s | 1.5 M, counting the drain | 4,060 | 18,052 | 18 million rows timed out |
| Only the mix's cold locks and truncations, 2 M/s | 1.1 M, counting the drain | 96 | 1,229 | Those are the median host's, which had 673 and 12,717. The eight hosts with followers were full, and their rows waited for seconds. Three lives were revoked. Our time limit ended those hosts' audits |

So the three runs at 4 M/s had p99s of 0.7, 3.2 and 7.1 s, in the order of the code. The machines differed, and we have not shown that the later rules for leaders are no worse than the first.

### Faults at 2 M rows a second

One run of 40 s had them all, with the later code. These are one host's longest waits in each second, which were about 200 ms between faults. **The audit verified all 80 million rows, with no violation.** Three lives were revoked.

| Fault | Longest wait | Must |
|---|---|---|
| A steward is killed | Hidden by the start's backlog of 4 s | 250 |
| A leader is stopped on purpose | 515 in the next second or two, and rising to 1,876 as its successor's machine fell behind | 150 |
| A leader's machine is cut off for 4 s | 1,508 | 500 |
| All three machines of stripe 0 lose power and their unsynced writes, a second apart, and start again 2 s later | That stripe was back after about 13 s. The others' rows waited up to 1,670 | No loss |

The machines lost power one after another, and not at one instant. No run had a slow disk or a destroyed one.

### The table for 4 M rows a second

This is the bold run, as in stage 1.

| Committed a second | p50, ms | p99, ms | Timeouts | Violations |
| --- | --- | --- | --- | --- |
| 3,966,246 | 51.2 | 734 | 0 | 0 |

| A row's phases, ms | queued | sent | judged | committed | answered |
| --- | --- | --- | --- | --- | --- |
| At the p50 | 8.50 | 5.73 | 10.3 | 16.5 | 11.3 |
| At the p99 | 169 | 46.6 | 147 | 49.6 | 292 |

| Stripe | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 2,147 | 369 | 302 | 738 | 470 | 268 | 470 | 268 | 369 | 336 | 268 | 1,342 |

| Hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Its peers were ready, s | 15.0 | 15.1 | 15.1 |
| Its rows were answered, s | 48.1 | 48.2 | 48.3 |
| It had audited, s | 68.6 | 71.1 | 81.5 |
| p50, ms | 48.1 | 80.7 | 161 |
| p99, ms | 589 | 686 | 1,485 |
| The first second's p99, ms | 1,051 | 1,523 | 2,743 |

| Servers | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 1.52 | 1.67 | 1.70 |
| Sending | 1.18 | 1.29 | 1.29 |
| Waiting for the disk | 0.13 | 0.23 | 0.30 |
| Stolen | 0.05 | 0.65 | 0.84 |
| Idle | 0.99 | 1.16 | 1.38 |
| Threads that wait for a core | 3.98 | 5.01 | 6.99 |
| Packets a second | 11,254 | 13,951 | 15,268 |
| Of those, sent again | 2.42 | 9.52 | 12.8 |
| Sent, MB/s | 65.4 | 102 | 108 |
| Disk, MB/s | 172 | 213 | 219 |
| Disk busy, % | 35.1 | 48.2 | 52.6 |
| `fablock-steward/fablock-tasks` | 0.24 | 0.27 | 0.36 |
| `fablock/fablock-ckpt` | 0.15 | 0.18 | 0.19 |
| `fablock/fablock-log` | 0.18 | 0.19 | 0.20 |
| `fablock/fablock-mirror` | 0.34 | 0.37 | 0.37 |
| `fablock/fablock-net` | 0.25 | 0.29 | 0.35 |
| `fablock/fablock-server` | 0.29 | 0.32 | 0.35 |
| `fablock/fablock-warm` | 0.09 | 0.11 | 0.12 |
| `python3/python3` | 0.02 | 0.02 | 0.02 |

| Servers together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 7.93 | 205 | 276 | 547 |

| Hosts | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 0.79 | 0.97 | 1.17 |
| Sending | 0.26 | 0.29 | 0.33 |
| Waiting for the disk | 0.00 | 0.00 | 0.00 |
| Stolen | 0.02 | 0.18 | 0.69 |
| Idle | 0.80 | 1.01 | 1.10 |
| Threads that wait for a core | 5.31 | 8.77 | 11.8 |
| Packets a second | 2,290 | 2,435 | 2,820 |
| Of those, sent again | 0.11 | 2.70 | 16.1 |
| Sent, MB/s | 10.4 | 10.4 | 10.4 |
| Disk, MB/s | 0.00 | 5.77 | 6.49 |
| Disk busy, % | 0.00 | 0.46 | 0.53 |
| `bench-peer/bench-peer` | 0.35 | 0.40 | 0.47 |
| `bench-peer/fablock-tasks` | 0.49 | 0.53 | 0.56 |
| `fablock/fablock-tasks` | 0.17 | 0.19 | 0.20 |
| `python3/python3` | 0.02 | 0.03 | 0.03 |
| `fablock-bench/fablock-bench` | 0.02 | 0.02 | 0.02 |

| Hosts together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 8.73 | 83.8 | 12.4 | 8.93 |

| Machine | computing | sending | stolen | idle | queued | disk_busy | packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| m0 | 1.17 | 0.94 | 0.84 | 0.88 | 4.92 | 0.48 | 9,167 |
| m1 | 1.67 | 1.29 | 0.05 | 0.84 | 4.42 | 0.39 | 12,022 |
| m2 | 1.57 | 1.11 | 0.05 | 0.99 | 3.31 | 0.34 | 11,532 |
| m3 | 1.45 | 1.10 | 0.03 | 1.16 | 3.17 | 0.40 | 10,823 |
| m4 | 1.55 | 1.17 | 0.09 | 1.04 | 3.81 | 0.32 | 11,137 |
| m5 | 1.49 | 1.27 | 0.05 | 1.01 | 4.21 | 0.35 | 11,502 |
| m6 | 1.54 | 1.23 | 0.19 | 0.88 | 4.92 | 0.42 | 11,254 |
| m7 | 1.46 | 1.22 | 0.05 | 0.92 | 3.98 | 0.53 | 11,174 |
| m8 | 1.70 | 1.29 | 0.24 | 0.68 | 6.99 | 0.32 | 15,268 |
| m9 | 1.52 | 1.22 | 0.12 | 1.02 | 5.01 | 0.31 | 13,951 |
| m10 | 1.57 | 1.18 | 0.02 | 1.07 | 3.78 | 0.34 | 11,416 |
| m11 | 0.92 | 0.81 | 0.65 | 1.38 | 2.71 | 0.46 | 5,561 |
| m41 | 0.93 | 0.28 | 0.35 | 0.40 | 8.76 | 0.00 | 2,260 |
| m20 | 0.78 | 0.26 | 0.65 | 0.28 | 10.4 | 0.00 | 2,207 |
| m35 | 0.85 | 0.27 | 0.69 | 0.18 | 11.8 | 0.00 | 2,320 |

### Why the last were last

1. **The start.** On the host that we read, the first second committed 76% of its rows in one run and 10% in the other. At 4 M/s the servers have only a fifth to spare, so that takes 7 to 20 s to drain. It sets the p99 of every large run. Nobody has traced it on the 44 machines. A steward that prints its progress was written, and not run there.
2. **A second lead.** A healthy machine carries two stripes on the quarter, but among the 44 it is 90% full with them, and falls behind. A lead that leaves a robbed machine can only go to one that has another. More stripes than machines would let load move in smaller pieces.
3. **A lock in a process that also sends.** Its rows are bound to the guard, and those left the steward for the locks.

### What stands in the way

A row costs the servers 7.9 µs, of which the tunnel is 3.5. NATS's servers were as busy as ours, at 1.45 cores of computing and 1.11 of sending against 1.52 and 1.18. So the gap in the wait is no longer processor time.
It is the five hops of a row, on machines where four threads wait for a core: each phase takes 6 to 17 ms, where a round trip is 3.

## Stage 3

### The questions

The quarter of stage 2 hid the start and the mixed load, so all of these need the 44 machines.

The first sitting has the code of stage 2, with a steward that prints its progress five times a second.

1. What holds rows up in the first second at 4 M/s?
2. Are leaders that move better than fixed ones?
3. What do 24 stripes cost the hosts and the servers, before they share anything?
4. Which functions have a host's time?

The second sitting has one server for each machine, the new rule for leaders, shorter loans and quicker creation.

5. Is 4 M/s held now, on 12 stripes and on 24?
6. Which ingredient of the mixed load fails next?
7. Do six servers become twelve under load, with no wait over 500 ms?

That sitting found two regressions, so a third asks 5 to 7 again, with logs that are sized by the columns and with stewards that share their machine's passes.
Its machines lost a fifth of their time, and it showed why a start with limits never drained. So a fourth asks the same, with stage 2's code in turn.
That one's servers lost up to three of their four cores, and our time limit cut its growth short. So a fifth asks 5 to 7 of the merged stage, beside NATS.

### How long it took

Each sitting had other machines, and every figure is one run of 15 to 20 s, with relays and no leader placed by hand. Times are in ms. *Stolen* is the median server's, and the worst one's, in cores of four.

| Sitting | Code | Stripes | Committed a second, of 4 M | p50 | p99 | Servers' µs for a row | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | Stage 2, with fixed leaders | 12 | 3.19 M | 39 | 7,248 | 8.6 | 0.2, 2.3 |
| | Stage 2 | 12 | 3.08 M | 45 | 8,758 | | |
| | Stage 2 | 24 | 2.84 M | 520 | 10,368 | 12.8 | 0.3, 1.6 |
| 2 | One server for each machine, and logs that grow under the load | 12 | 2.80 M | 1,342 | 10,603 | 10.5 | 0.1, 1.4 |
| | The same, 25 s after the columns were made | 12 | 2.93 M | 638 | 9,127 | 10.5 | 0.2, 0.8 |
| | The same, with twice the gathering | 24 | 1.86 M | 6,157 | 16,106 | 15.5 | 0.2, 1.2 |
| | Stage 2 | 12 | 3.95 M | 45 | 525 | | |
| 3 | Logs sized by the columns, and shared passes | 12 | 3.00 M | 581 | 9,966 | 8.9 | 0.8, 2.3 |
| | The same | 24 | 2.72 M | 154 | 7,265 | 11.4 | 0.3, 1.9 |
| 4 | Long logs from the start, for large quotas | 12 | About 1.2 M. Our time limit ended it | | | | Up to 3 |
| | Stage 2 | 12 | 2.74 M | 124 | 8,137 | 9.6 | 0.5, 1.9 |
| 5 | **The merged stage** | 12 | **3.86 M, with no timeout** | 92 | **3,297** | **6.5** | 0.4, 2.1 |
| | Stage 2 | 12 | 2.99 M | 169 | 9,731 | 9.0 | 0.5, 2.4 |
| | NATS, from 64 senders | 12 | 3.98 M | 37 | 265 | | 0.4, 1.5 |

Every one of these that ended its audit had no violation. From the third sitting on, our runs paused for 10 s after making the columns, which stage 2's did not. **The merged stage misses every Must for the wait,** and its p99 is twelve times NATS's. Its median is eleven times the limit of 8 ms.
The runs of the fourth sitting followed one that we had killed, whose peers may have lived on. The merged stage was not run on 24 stripes, which is now the default, and which was worse than 12 in rate in every sitting.

Starting 256 peers took 2 to 5 s, and meets its Must of 8. Creating the columns took 6 to 7 s while logs began short, and 17 s in the last sitting, where the servers were filling long ones meanwhile.

### The mixed load, and growth

| Sitting | Load | Result |
|---|---|---|
| 2 | The whole mix at 2 M/s | It collapsed: 0.49 M/s, counting the drain. No violation |
| 3 | Its appends, large rows and creations, at 1.5 M/s | Held, with a p50 of 45 and a p99 of 513. A creation's p99 was 1,304 |
| 3 | Its cold locks and truncations; its hot locks and joint rows | Neither drained its start, [for one reason that is now mended](steward-pace.md#a-start-with-limits). The whole mix has not run on machines since |
| 2 | Six servers become twelve, at 0.8 M/s with limits and followers | The six collapsed. 35 of 36 moves ended, with no violation |
| 4 | The same at 0.75 M/s | The rate was held, and no row failed. Most seconds' longest wait was 300 to 1,000, and the worst 5,814. Our time limit ended it after 22 moves, and before its audit |
| 5 | The same at 0.6 M/s, with the appends, large rows and creations | **All 36 moves ended, in 255 s, but the load collapsed.** Five stripes had rows that waited over a minute, and 104 lives were revoked. Our time limit ended the drain after 3 of 7 moves. **The audit reported 6,918 violations,** which [have their own entry](bugs/growth-run-accused.md) |

So growth works as a mechanism, and **misses its target of 1.5 M mixed rows a second with no wait over 500 ms.** Six servers of four cores cannot carry 24 stripes for 256 peers: they were full at 17,000 to 32,000 packets a second before any move. A move mostly waits for its new log to be filled.

### The table for 4 M rows a second

This is the bold run. The kernel's workers and the tunnel's two programs count as sending.

| Committed a second | p50, ms | p99, ms | Timeouts | Violations |
| --- | --- | --- | --- | --- |
| 3,861,918 | 92.3 | 3,297 | 0 | 0 |

| A row's phases, ms | queued | sent | judged | committed | answered |
| --- | --- | --- | --- | --- | --- |
| At the p50 | 12.5 | 8.06 | 15.4 | 34.3 | 17.8 |
| At the p99 | 2,015 | 24.4 | 400 | 100 | 811 |

| Stripe | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 537 | 1,007 | 671 | 738 | 1,208 | 5,906 | 3,221 | 537 | 738 | 940 | 2,416 | 503 |

| Hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Its peers were ready, s | 5.35 | 5.41 | 5.44 |
| Its rows were answered, s | 28.8 | 29.0 | 29.1 |
| It had audited, s | 57.4 | 59.1 | 68.8 |
| p50, ms | 77.9 | 121 | 441 |
| p99, ms | 2,978 | 3,557 | 7,164 |
| The first second's p99, ms | 1,967 | 2,751 | 3,850 |

| Servers | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 1.22 | 1.65 | 1.72 |
| Sending | 0.97 | 1.17 | 1.21 |
| Waiting for the disk | 0.09 | 0.15 | 0.19 |
| Stolen | 0.35 | 2.05 | 2.11 |
| Idle | 0.86 | 1.40 | 1.52 |
| Threads that wait for a core | 3.25 | 5.76 | 6.39 |
| Packets a second | 9,943 | 12,150 | 12,721 |
| Of those, sent again | 3.22 | 13.5 | 22.6 |
| Sent, MB/s | 60.8 | 117 | 166 |
| Disk, MB/s | 136 | 181 | 184 |
| Disk busy, % | 29.9 | 49.3 | 50.0 |
| `fablock-steward/fablock-tasks` | 0.27 | 0.42 | 0.43 |
| `fablock/fablock-ckpt` | 0.10 | 0.15 | 0.16 |
| `fablock/fablock-log` | 0.13 | 0.16 | 0.19 |
| `fablock/fablock-mirror` | 0.35 | 0.40 | 0.40 |
| `fablock/fablock-net` | 0.24 | 0.28 | 0.28 |
| `fablock/fablock-server` | 0.23 | 0.36 | 0.43 |
| `fablock/fablock-warm` | 0.00 | 0.04 | 0.05 |

| Servers together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 6.54 | 204 | 280 | 448 |

| Hosts | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 0.76 | 1.06 | 1.27 |
| Sending | 0.21 | 0.27 | 0.32 |
| Waiting for the disk | 0.00 | 0.00 | 0.00 |
| Stolen | 0.08 | 0.40 | 0.66 |
| Idle | 0.76 | 1.09 | 1.28 |
| Threads that wait for a core | 5.54 | 9.38 | 11.9 |
| Packets a second | 1,737 | 1,886 | 2,082 |
| Of those, sent again | 0.33 | 2.89 | 8.72 |
| Sent, MB/s | 10.5 | 10.6 | 10.6 |
| Disk, MB/s | 0.00 | 10.9 | 10.9 |
| Disk busy, % | 0.00 | 0.82 | 1.09 |
| `bench-peer/bench-peer` | 0.36 | 0.47 | 0.57 |
| `bench-peer/fablock-tasks` | 0.45 | 0.53 | 0.59 |
| `fablock/fablock-tasks` | 0.14 | 0.16 | 0.18 |
| `fablock-bench/fablock-bench` | 0.02 | 0.03 | 0.03 |
| `python3/python3` | 0.02 | 0.02 | 0.02 |

| Hosts together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 8.32 | 86.3 | 11.0 | 23.8 |

| Machine | computing | sending | stolen | idle | queued | disk_busy | packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| m0 | 1.32 | 1.04 | 0.20 | 1.33 | 2.86 | 0.25 | 12,098 |
| m1 | 1.50 | 0.97 | 0.02 | 1.40 | 2.71 | 0.19 | 12,150 |
| m2 | 1.45 | 1.09 | 0.28 | 1.05 | 3.94 | 0.27 | 11,503 |
| m3 | 1.31 | 1.03 | 0.70 | 0.86 | 4.97 | 0.28 | 9,943 |
| m4 | 1.65 | 1.21 | 0.32 | 0.72 | 5.51 | 0.34 | 6,727 |
| m5 | 0.77 | 0.79 | 1.53 | 0.76 | 3.25 | 0.50 | 3,524 |
| m6 | 0.47 | 0.60 | 2.05 | 0.74 | 2.58 | 0.49 | 2,967 |
| m7 | 1.09 | 0.95 | 0.83 | 1.18 | 4.04 | 0.37 | 10,143 |
| m8 | 0.88 | 0.80 | 0.95 | 1.24 | 2.95 | 0.34 | 6,455 |
| m9 | 0.56 | 0.70 | 2.11 | 0.54 | 5.76 | 0.47 | 6,742 |
| m10 | 1.72 | 1.17 | 0.35 | 0.68 | 6.39 | 0.30 | 12,721 |
| m11 | 1.22 | 0.98 | 0.13 | 1.52 | 2.12 | 0.24 | 10,399 |
| m26 | 0.51 | 0.14 | 0.00 | 1.28 | 2.38 | 0.00 | 1,667 |
| m31 | 0.59 | 0.16 | 0.05 | 1.09 | 3.90 | 0.00 | 1,682 |
| m42 | 1.22 | 0.22 | 0.32 | 0.23 | 11.9 | 0.00 | 1,146 |

### Why the last were last

1. **Leaders on robbed machines.** Three servers lost 1.5 to 2.1 cores, and the two worst stripes, 5 and 6, prefer their mirrors there. The hottest stripe held its 590,000 rows a second on a healthy machine, with 1.5 cores idle.
2. **The hottest stripe,** in the first sitting. It has 1.8 times the average load, so it falls behind on a machine that loses half a core. [slow-leaders.md](slow-leaders.md#the-hottest-stripe) has the trace. The other stripes had drained their start within half a second, so the start was a wrong guess.
3. **A full share blocks the sender.** Once one stripe is seconds behind, `submit` waits for room, and that thread's rows for all other stripes wait too.

### What stands in the way

NATS lost as much time to the hypervisor, and kept a p99 of 265 ms. Its streams are one for each host, so they are equal, and its servers use about as much processor time as ours. We did not trace why a robbed leader costs it so much less.
For us a stripe is behind for good once its leader loses about a third of its machine, and it has only two other machines to go to. A row now costs 6.5 µs, of which the tunnel takes about 3, so little is left to cut. The next step is to let a lead, or a mirror, go to any machine that is well.

### Stage 3: growth on 12 stripes

One run of 220 s on the cluster, at `d64e2f79` with scratch switches: 12 stripes, 0.75 million rows a second,
and of the mix only limits and followers. Six servers became twelve (18 moves, 144 s), and one was drained
(54 s). No row failed and no peer was revoked. The audit verified all 167,236,496 rows and found no violation.
The p50 was 33 ms and the p99 225 ms. The longest wait was 1.7 s in the rebalance, 2.3 s in the drain and 10 s
at the start. That misses the goal of 1.5 million mixed rows a second with no wait over 500 ms.

## Stage 4

### The questions

Each is about 256 or more peers on separate servers, which one machine cannot carry. The sitting begins with the code of stage 3, on the 44 machines.

1. What are the main job's figures in three runs, in turn with NATS?
2. Does the rule for heavy stripes gain anything, in runs in turn with and without it?
3. Where does the whole mix spend its time when it falls behind?
4. How long do rows wait at 2 M/s when a steward is killed, a leader is stopped, a machine is cut off, and a disk is slow?
5. Do 1,024 peers still start with a backlog?

It goes on with the stage's fixes, and four more servers.

6. Does the long run hold, and is every row verified?

### How long it took

All were on the same machines, with 12 stripes, relays and no leader placed by hand. A run took 30 s after a warm-up of 3, and the lines are in the order of the runs. The rate counts the time to drain. Times are in ms, and no run had a violation.

| Code | Committed a second, of 4 M | p50 | p99 | First second's p99 | Servers' µs for a row | Most stolen from a server, cores |
|---|---|---|---|---|---|---|
| Stage 3 | 3.97 M | 69 | 975 | 1,879 | 7.5 | 1.3 |
| The same, without the rule for heavy stripes | 3.94 M | 77 | 1,481 | 2,567 | 7.4 | 1.5 |
| NATS | 3.86 M | 30 | 1,026 | 355 | | |
| Without the rule | 3.97 M | 53 | 253 | 1,875 | 7.9 | 1.1 |
| Stage 3 | 3.91 M | 56 | 2,135 | 1,233 | 7.9 | 0.6 |
| Without the rule, and traced | 3.54 M, and one timeout | 82 | 5,167 | 3,263 | 8.7 | 1.5 |
| NATS | 3.87 M | 24 | 1,397 | 481 | | |
| **With [one take for all floors](senders-floors.md),** and traced | 3.57 M | 80 | 1,787 | 1,359 | 7.8 | 2.3 |
| **The same** | 3.61 M | 50 | 3,968 | 2,559 | 8.3 | 2.3 |
| NATS | 3.76 M | 26 | 1,648 | 395 | | |
| **The same** | 3.95 M | 60 | 248 | 707 | 7.6 | 0.5 |

**The median of the last three misses the Musts:** 3.61 M a second, a p50 of 60 for 40, and a p99 of 1,787 for NATS's 1,397. The limit is still about 8 ms, and 20 at the p99, so the best run is 7 and 12 times those. NATS suffered on these machines too: its p99 was 265 in stage 3's sitting.
The rule for heavy stripes was deleted on the first four of our runs. The fifth came after that verdict and was the worst, so **the rule is not shown to lose either.** It only has no gain that these machines could show.

A sender received 11 to 12 bytes for a row, and a mirror wrote 167 to 181. Both meet their Musts. Creating the columns took 5 to 19 s, and starting the peers 2 to 4.

### The table for 4 M rows a second

This is the last run, which is the best of the three. The kernel's workers and the tunnel's two programs count as sending.

| Committed a second | p50, ms | p99, ms | Timeouts | Violations |
| --- | --- | --- | --- | --- |
| 3,952,977 | 59.9 | 248 | 0 | 0 |

| A row's phases, ms | queued | sent | judged | committed | answered |
| --- | --- | --- | --- | --- | --- |
| At the p50 | 7.45 | 5.76 | 14.3 | 23.7 | 9.58 |
| At the p99 | 41.9 | 24.7 | 32.9 | 48.5 | 94.8 |

| Stripe | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 218 | 268 | 403 | 218 | 201 | 201 | 218 | 336 | 168 | 218 | 185 | 302 |

| Hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Its peers were ready, s | 3.36 | 3.41 | 3.43 |
| Its rows were answered, s | 36.7 | 36.7 | 36.7 |
| It had audited, s | 62.9 | 65.2 | 82.1 |
| p50, ms | 57.7 | 66.2 | 156 |
| p99, ms | 199 | 211 | 521 |
| The first second's p99, ms | 705 | 742 | 877 |

| Servers | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 1.45 | 1.75 | 1.79 |
| Sending | 1.14 | 1.26 | 1.26 |
| Waiting for the disk | 0.13 | 0.24 | 0.50 |
| Stolen | 0.07 | 0.32 | 0.51 |
| Idle | 0.97 | 1.79 | 2.39 |
| Threads that wait for a core | 4.10 | 5.95 | 6.09 |
| Packets a second | 10,294 | 11,978 | 13,050 |
| Of those, sent again | 0.48 | 1.26 | 2.70 |
| Sent, MB/s | 60.9 | 113 | 133 |
| Disk, MB/s | 154 | 197 | 203 |
| Disk busy, % | 35.8 | 49.0 | 50.2 |
| `fablock/fablock-ckpt` | 0.13 | 0.16 | 0.16 |
| `fablock/fablock-log` | 0.14 | 0.17 | 0.18 |
| `fablock/fablock-mirror` | 0.33 | 0.37 | 0.38 |
| `fablock/fablock-server` | 0.22 | 0.41 | 0.41 |
| `fablock/fablock-ticks` | 0.00 | 0.01 | 0.04 |
| `fablock/fablock-warm` | 0.14 | 0.20 | 0.23 |
| `fablock-steward/fablock-tasks` | 0.25 | 0.38 | 0.40 |
| `fablock/fablock-net` | 0.24 | 0.29 | 0.29 |

| Servers together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 7.59 | 202 | 274 | 501 |

| Hosts | Median | 90% | Most |
| --- | --- | --- | --- |
| Computing, cores | 0.74 | 0.90 | 1.23 |
| Sending | 0.22 | 0.24 | 0.32 |
| Waiting for the disk | 0.00 | 0.00 | 0.00 |
| Stolen | 0.02 | 0.10 | 0.34 |
| Idle | 0.89 | 1.10 | 1.12 |
| Threads that wait for a core | 4.63 | 6.64 | 10.9 |
| Packets a second | 1,795 | 1,901 | 2,078 |
| Of those, sent again | 0.04 | 0.67 | 2.07 |
| Sent, MB/s | 10.4 | 10.4 | 10.4 |
| Disk, MB/s | 0.00 | 0.00 | 0.00 |
| Disk busy, % | 0.00 | 0.01 | 0.01 |
| `bench-peer/bench-peer` | 0.35 | 0.39 | 0.52 |
| `bench-peer/fablock-tasks` | 0.48 | 0.52 | 0.57 |
| `fablock/fablock-tasks` | 0.16 | 0.17 | 0.18 |
| `fablock-bench/fablock-bench` | 0.02 | 0.02 | 0.03 |

| Hosts together | Processor, µs | Bytes sent | Bytes received | Bytes on disks |
| --- | --- | --- | --- | --- |
| For a row | 7.99 | 83.6 | 11.9 | 0.00 |

| Machine | computing | sending | stolen | idle | queued | disk_busy | packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| m0 | 0.61 | 0.67 | 0.07 | 2.39 | 0.49 | 0.33 | 3,690 |
| m1 | 1.57 | 1.14 | 0.51 | 0.63 | 6.09 | 0.49 | 9,920 |
| m2 | 1.70 | 1.26 | 0.06 | 0.84 | 4.54 | 0.36 | 10,558 |
| m3 | 1.79 | 1.24 | 0.08 | 0.81 | 5.36 | 0.26 | 11,978 |
| m4 | 1.44 | 1.12 | 0.30 | 0.97 | 4.10 | 0.38 | 10,294 |
| m5 | 1.51 | 1.23 | 0.05 | 1.03 | 4.17 | 0.36 | 10,796 |
| m6 | 0.71 | 0.65 | 0.32 | 1.79 | 0.85 | 0.49 | 3,479 |
| m7 | 1.24 | 1.09 | 0.01 | 1.48 | 2.43 | 0.27 | 10,306 |
| m8 | 1.28 | 1.11 | 0.03 | 1.43 | 2.54 | 0.26 | 10,223 |
| m9 | 1.75 | 1.26 | 0.07 | 0.83 | 5.25 | 0.29 | 13,050 |
| m10 | 1.45 | 1.21 | 0.09 | 1.06 | 3.72 | 0.38 | 10,602 |
| m11 | 1.75 | 1.23 | 0.19 | 0.66 | 5.95 | 0.50 | 8,276 |
| m27 | 0.90 | 0.26 | 0.06 | 0.69 | 6.64 | 0.00 | 2,001 |
| m14 | 0.80 | 0.24 | 0.34 | 0.53 | 7.03 | 0.00 | 1,833 |
| m28 | 1.23 | 0.32 | 0.08 | 0.33 | 10.9 | 0.00 | 1,795 |

### Why the last were last

1. **In the two bad runs, one stripe.** In the worse, stripe 8 had two of its three mirrors on machines that lost 2.2 and 2.3 of their four cores. Its lead moved to the healthy third, but a commit needs one of the other two. Its p99 was 6.4 s, and eight stripes had 170 to 200 ms.
2. **In the good run, one host and the start.** That host had 0.3 cores idle, and a median of 156 ms. No stripe stood out.
3. **Everybody waits for a core.** The median server had one core idle, and yet four threads waiting for one. A row's median passes through five phases of 6 to 24 ms, where the network and the disk need 4.3 in all.

### What stands in the way

- **Two slow machines under one stripe.** Only moving a mirror helps, and a move takes seconds and is the operator's decision. Nothing moves one by itself.
- **A row costs the servers 7.6 µs,** of which sending takes 3.3. The busy servers are three-quarters full, so each of a row's hops queues. No thread has over 0.41 cores, so no one of them is left to cut.
- **The mix** has [its own entry](convoys-of-the-mix.md).

### The mixed load

| Code | Ingredients beside limits and followers | Offered | Result |
|---|---|---|---|
| Stage 3 | All | 2 M/s | 0.73 M/s, with 14.8 million timeouts. The old checker made [one accusation](bugs/growth-run-accused.md) |
| | Appends, large rows and creations | 2 M/s | Held, with a p50 of 44 ms and a p99 of 481 |
| | Cold locks and truncations | 2 M/s | The eight hosts with a follower fell behind. Every host had twice the packets |
| | Hot locks and joint rows | 2 M/s | 0.52 M/s. Peers revoked healthy stewards |
| The first four changes to loans | All | 1.5 M/s | 0.77 M/s, with 18,732 timeouts |
| The same | All but joint rows | 1.5 M/s | It fell behind from its first second, and we stopped it after 27 s |

So joint rows are not the only obstacle: **locks of served columns sink the load too.** The last two changes to loans never ran on machines with any lock.

### Faults, and 1,024 peers

One run of stage 3's code at 2 M rows a second had a p50 of 36 ms and a p99 of 104, with no timeout and no violation. The longest wait was 337 ms in the second in which a steward was killed, and 227 ms when a server was stopped on purpose.
A server was also killed and erased, with a longest wait of 136 ms, but it had probably handed its lead on before. Seconds with no fault had longest waits of 135 to 540 ms, so the faults did not stand out. No machine was cut off, and no disk was slowed.

1,024 peers at 400,000 rows a second had a p50 of 78 ms and a p99 of 1.9 s, with no timeout and no violation. Most hosts' backlog ended in 3 s, and their later p99s were 100 to 400 ms. One host was 12 s behind at the end, and one life was revoked. We did not trace either.

### The long run

It failed twice, at 1.5 M rows a second and without the mix's locks and joint rows. Until 325 s the median host's p99 was 62 ms in the first minute, 140 once the columns were filling, and 180 during the drain. [The bug's entry](bugs/long-step-starves-stewards-links.md) has the rest.
The two further runs there asked one more question, which we had not written down beforehand: does a stripe recover when its steward is killed among full columns?
