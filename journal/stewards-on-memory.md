# Stewards on memory

## The problem

One grant for each row costs about 12 µs of processor time, so visits cannot make 3 million a second on 32 cores. With 4 M/s offered by 64 peers, they held 0.77 M/s in one run beside other work.
[The stewards' path](when-to-use-stewards.md#on-memory) worked on memory, but was off.

*Quiet* figures are from a 32-core virtual machine that ran nothing else. *Shared* ones are from 4 or 8 cores of another, with a load average of 30 to 130, and with the peers and the rate cut in proportion. Each is one run.

## The roofline

These are calculated for the `serial` profile.

| For each | Accesses of 0.6 µs | µs |
|---|---|---|
| Parcel | Its bytes, its head, the fetch, the verdicts and the seal, and the sender's reads of those two | 4.2 |
| Column of a pass | Its frames and its record | 1.2 |
| Row | None, but five lines at 30 ns | 0.15 |

With Zipf 0.99 about half of a pass's rows are alone in their columns, so a row costs 0.75 µs and its share of a parcel. The large load has 4,096 mailboxes. If each has a parcel in 4 ms, the fabric takes 7 cores for 4 M/s.
With 64 peers and a parcel in 0.5 ms, it takes 14 cores for 8 M/s. So the number of parcels must be bounded, and latency pays for that.

## What failed first

The first version had a thread for each steward, and kept the network's rules. On the quiet machine it held 2 M/s from 64 peers with a p99 of 4.2 ms, and collapsed above that.

| Offered | Held, M/s | With stewards from the start |
|---|---|---|
| 64 peers, 4 M/s | 1.1 to 1.3, whether stewards yielded, slept or spun | |
| 64 peers, 8 M/s | 0.6 to 0.8 | 2.2 |
| `direct`, 10 M/s; 20 M/s | 1.5 | 3.0 |
| The large load | 0.5 and 1.6, with 6 and 9 healthy peers revoked | 1.3 |

The stewards had a fifth of the samples at most. The rest showed four loops that fed themselves.

| Loop | Cure |
|---|---|
| A hot column's queue never emptied, so the office never got it. A round of that queue took longer than the 100 ms after which bounced senders joined it again | A waiter leaves the queue when it finds a steward at work. Bounced senders go back one at a time, 20 ms apart |
| Senders sent a bounced column's whole backlog again and again | Only 1 KiB goes until a run is committed |
| Behind a slow steward each sender had 16 parcels in each of 16 offices, and polled for them all. For 256 peers that comes to 23 cores | One parcel at a time, so a slow steward gets fewer and larger ones |
| Every overdue sender watched every office | A late poll also reads the heartbeat, as through servers |

These four went in together, so their separate gains are not known.

## Choices

| Question | Choice | Evidence |
|---|---|---|
| Who sends | The threads that call the library | With a task on another core, the task took 1,376 samples where the stewards took 394 (shared, `direct`, in a backlog), nearly all at first touches of jobs |
| How a steward offers its core | It sleeps for at least 20 µs | With yields, one shared run in three held 70,000 of 250,000 rows a second |
| How a caller waits | It sleeps, unless 16 waits in a row were short | Beside 32 busy programs the p99 was 13.8 ms if it yielded for every short wait, and 7.4 if it slept (quiet). At 56,000 rows a second for each peer it was 9 against 23 ms (shared) |
| When stewards come | When most commits have been late for 320 ms, or for 80 in a flood. [At first](#stewards-came-too-soon) it was 40 and 10 | At the headline load they make the median 0.45 ms, where visits give 0.03. That load started none, idle or beside busy programs (quiet) |
| When they leave | When the asker's rate halves, unless the office has 100,000 rows a second | That is about a core's worth of visits. A trial of visits under full load would cost a backlog of several hundred ms, so it is made only every 30 s |
| How they leave | They refuse whole parcels, as on a full disk | Otherwise the peers that only followed would keep them for ever |
| The queue's table of columns | A vector, and no `call_once` | A quarter of the large load's rows are a peer's first for their column. The look-up went from 397 samples to 73 (shared) |
| Prefetching columns and jobs | Yes, across a whole packet | The sending went from 1,155 samples to 848, together with keeping a column's index and generation beside its jobs. The steward's part showed no gain |
| Cursors | Written in stretches of whole lines | It saves 1.2 µs a parcel, by calculation |
| Healthy peers revoked as the load began | Heartbeats ask for the shortest time slice | 2, 15 and 3 were revoked in three of five shared runs without it, and none in the six with it |

Huge pages for the heap were tried with glibc's setting, and the misses stayed. We had guessed that the stewards would be the limit. On the large load the senders take two thirds of the time, mostly in cache misses.

## One dataset with 128 writers

A review had found a median commit of 2.2 s at 32,000 rows a second on four cores. We saw medians from 5 ms to 2.8 s there. A holder serves for 100 µs, and with 32 processes on a core an offer comes much later than that. So offers miss, their senders queue,
and each hand-over waits for a turn on a core. Stewards are the cure, but at first they made it worse, with medians of 1.3 to 9 s.

| Attempt | Result |
|---|---|
| Stay out of the queue for four times one's last wait in it; then for 10 ms for each peer | No gain. Those who stood in the queue never heard of the steward |
| A flag that cancels a peer's waits once it uses an office | The same, since a peer with one column makes no other visit |
| Waiters look for a steward as grants pass | A plain column held the load, and the dataset did not |
| **Stewards take a dataset that has been packed** | Medians of 1.2, 3.2, 4.1 and 9.8 ms, and one of 1.2 s, which was not traced (shared) |

A dataset's head line says `erasing` from its first packing on, and a steward on memory declined any column that said so.

## As built

These are single quiet runs of 2 or 3 s after a warm-up of 1 s, with at most 1.4% stolen. None had a violation, or revoked a healthy peer. The old code did not run beside them. Figures in bold miss their targets.

| `submit` | Held, M/s | p50, p99, ms | Processor time for a row, µs |
|---|---|---|---|
| Headline: idle; a fault a second; 32 busy programs. No steward came | 0.4 | p99 0.29; 0.27; 7.7 | |
| 64 peers, 1 M/s | 1.0 | 0.9, 7.4 | |
| 2 M/s | 2.0 | 1.3, 7.5 | |
| 4 M/s | 4.0 | 2.7, 12 | |
| 6 M/s | 6.0 | 7.7, 361 | 5.1 |
| 8 M/s | **6.1** | A backlog | 4.2 |
| `direct`, 10 M/s; 20 M/s | 8.8; **6.7** | A backlog | 3.1; 3.0 |
| The large load, twice (the second with a warm-up of 2 s) | **1.2, 1.6** | A backlog | 22, 18 |
| The same with rounds of 6 ms; with workers that wake every 4 ms and not 2 | **2.4; 2.5** | A backlog | 12; 11 |
| Its peers and columns at 3 M/s; at 0.4 M/s | 2.35; **0.30** | A backlog | 12; 87 |
| One dataset, 128 writers, 4 cores, no warm-up, twice | 0.032 | 17, 950; 38, 1,271 | |
| The same with 256 writers | It had not finished in 10 s | | |

## Stewards came too soon

In the runs above they came at 1 M/s, which the release held with visits at a p99 under 2 ms. A new load is late for a moment, and once stewards have come they stay for 30 s. These are p99s in ms, of quiet runs of 3 s that took turns.

| A peer asks when its rows wait | 1 M/s | 4 M/s | `direct`, 1.4 M/s |
|---|---|---|---|
| Over 1 ms for 40 ms, or for 10 in a flood | 7.0, 7.0, 7.0 | 15 | 4.0 |
| Over 4 ms, for as long | 7.0, 6.8, 6.7 | 12 | 5.1 |
| **Over 1 ms for 320 ms, or for 80** | 1.9, 0.7, 1.3 | 8.7 | 18 |
| Never | 1.6, 1.5, 1.1 | | |

We had guessed that the threshold was too low, but it was the time. The median at 1 M/s fell from 0.8 ms to 0.05. On `direct`, 1.4 M/s is about all that visits can do. That one run had a better median, 0.24 against 0.58, and a worse tail.

## What is left

- **The large load is bound by its senders.** They had 53 of the profile's 60 processor seconds, and the stewards 4. A quarter of the senders' time was in the kernel, much of it for the backlog's new pages. The rest was led by first touches of a domain, a column's queue and a job.
  A row behind a backlog costs more than one in a short queue, so the backlog of the start never drains. A job takes about 600 bytes in two allocations. Rows in rings, with no job, are the next design.
- A quarter of that load on a quarter of the cores misled us. There 64 peers held 0.9 M/s on 7 cores at 7.7 µs a row, and we expected that to scale.
- **256 peers fall behind even at 400,000 rows a second,** as they did with visits, and we do not know why. A suspect is that a sender whose offices are all late still polls each of them for every few new rows.
- The first version's p99 at 1 and 2 M/s was 3.8 and 4.2 ms, with stewards and callers that yielded, and up to 16 parcels on their way. We do not know which of those made the difference. It is in `bench/alternatives/first-stewards-on-memory.patch`.
- `lock` beside 32 busy programs held 312,000 a second. It held 289,000 with a crowd remembered for 3 s, and 362,000 with rests twice as long as well. That is within the spread of [earlier runs](short-queues.md), so nothing was changed. Steal was not measured.
