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
