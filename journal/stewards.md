# Stewards: mailboxes, passes and the journal

[The model](office-model.md) came first. [The term](office-term.md) and [lending](lending.md) have the locks. This entry is about how rows get through an office.

## The problem

In the release a row takes 4.5 replicated round trips and is logged twice. At the target a peer has one or two rows for a column in 10 ms, so only batches that span columns can help.
These figures led to the design. They are a prototype's, on 44 machines, and it had no elections, lock words, heartbeats or queue.

| 400,000 rows/s, 64 peers, 4,096 columns | p50, ms | p99, ms |
|---|---|---|
| The release | 34 | 130 |
| The prototype, emulating the release's design | 29 | 61 |
| **Stewards beside the leaders, polling** | **7.6** | **22.5** |
| With reads that wait in the server | 7.2 to 8.5 | 22 to 29 |
| With the stewards among the senders | 10.5 | 25 |
| With durable mailboxes | 12.8 | 31 |
| With no pipelining | 11.3 | 39 |

So we built polling, volatile mailboxes and pipelined passes. With 1,024 peers the prototype's p50 was once 57 ms with 16 polls in flight, and 7 ms with 4, so polls are bounded at 4.

## The roofline

All of this is calculated, for a row of 64 bytes.

| | Bytes | |
|---|---|---|
| In its parcel, which is not logged | 80 | And 32 for the parcel, and 16 for the head |
| Its frame and its verdict | 128 + 16 | The prototype's were 72 + 4 |
| For each column of a pass | 64 + 16 | The record, and its entry in the journal |
| For each parcel | 32 + 32 + 16 | The seal, its entry in the journal, and the cursor |

So a row logs 144 bytes in a hot column, and about 240 at the headline load, where most rows are alone in their column. At 2 M rows/s three mirrors on one disk write about 1 GB/s to their logs.
**Bytes, and not the steward, are the limit at that rate.** Shared frames would save 56 of them.

An idle row needs half a round trip to the leader, half a tick and two local reads to be found, one replication with its sync, and half a round trip back.

## Choices

| Question | Options | Why |
|---|---|---|
| A damaged journal looks torn, and would double the rows of the records that had landed | Write it twice; check the last frames; **write the cursors before the records** | A second copy adds 16 bytes for most rows, and with both gone it still doubles them. Cursors cost 16 bytes a sender. The parcel then has no seal, and its frames' names settle it |
| Where a successor resumes | The highest seal; **a table of cursors** | A damaged seal looks like none, so its parcel would be judged again. The table is also 16 bytes a seat to read, against 1 KiB |
| Telling a lost seal from a late one | A timeout; **the steward marks the cursor when it sees a resend** | A timeout would leave rows in doubt after a plain stall |
| A column's extent, origin and floor | Read the catalogue; **the parcel has the origin and the floor, and the column's own line has the extent** | The catalogue is on stripe 0, whose outage must not stop another stripe |
| A row for a column that is not held yet | Bounce it; **hold its parcel**, unless somebody has wanted the column within a second | A bounce adds a whole cycle. Takes begin when a parcel arrives, so a sender's waits overlap |
| A full disk | Ask for each column; **send the whole pass to the lock** | The lock's path has the exact error already, and a refusal needs no new page |
| Where a parcel starts | After the last; **at the ring's start if nothing is undecided** | A sender that keeps up touches one page of a 2 MiB ring, and has only that to wipe |

## Measurements

These are real processes on a 32-core machine with a load average of 60 to 230 from other work, so only processor times mean much. They are the steward's thread in `perf`, with its sockets, beside one server, with 8 peers.

| Load | Processor time for a row |
|---|---|
| 600,000 rows/s held, 4,096 columns. The p99 was 15 ms | 0.68 µs, about half of it for sockets and wake-ups |
| A backlog, 1,024 columns | 0.30 µs |
| A backlog, 16,384 columns, two runs | 0.36 and 0.39 µs |
| The same, with each column's state prefetched | 0.36 and 0.42 µs |

So one core is enough for 2.5 to 3.3 M rows/s. That is worked out from processor time: no run on that machine held 2 M/s. The prefetches only moved the misses, and are in `bench/alternatives/steward-prefetch.patch`.
On a sandbox whose host was short of cores the durable headline load was held in four runs, with a p99 of 72 to 220 ms, which misses the target of 20. It took 18 cores, and 19 at 1 M rows/s, so the cost there follows packets and not rows.
Pipelining and volatile lines were there from the start, so their separate gains are known only from the prototype.

## What went wrong

- **A dirty column was never served on memory.** A row that another column has committed may lie past a dirty tail, so the steward first refused any line there that was not blank or a plain header. But unwritten memory is garbage. It now uses the repair's own test.
- **On a full disk the steward lost 16 lives in 100 ms.** A client writes on an allowance of pages, which a peer's heartbeat renews. A steward's heartbeat did not, so every pass was let through and refused.
- **A test revoked nobody.** It ended the next life by number, and lives go in steps of 16. The kills passed, by waiting out the lease, and only their 125 ms gave it away.
- **An append that had timed out was passed by a later call.** With a mailbox between peers, taking the lock ends a parcel. An office's parcel outlives that. The search found it in 3 of its first 300 runs.
- **Rows that were handed back waited a second on memory,** because their visits were left for a caller that never came. The search found that too.
- **The benchmark committed nothing at first.** We suspected the contest for the office. But it stalled with two peers too: the benchmark's own fabric turned volatile writes into plain stores.
- **A starved steward was revoked again and again.** Its beats were posted on time, so it asked for no grace, while the thread that has the sockets was late. And a steward's process forgot that it had been taken for dead.
  Either now gives it 400 ms for the next 10 s. A stall also made each sender repeat up to 2 MiB, so a timer now repeats only about 8 KiB.
  The simulator shows each of these. On real processes the gain is not known: at a load average of 230 the run with the longer grace did not finish, and at a light load neither version revoked anybody.
- **`settle` said `truncated` of a bounced run** whose cursor had landed and whose seal had not. It relied on the column's lock to wait for the pass, but the office does not hold a column that bounces. It now waits for the seal.

Of 26 removals of the fences and checks here, 24 are caught by a test. The other two only save time.
