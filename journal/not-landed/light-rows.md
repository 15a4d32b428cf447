# Rows with no job

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

With 64 peers at 4 M/s on the shim, a profile gave a sender about 3.7 µs a row besides its yields. About 2 were the queue's, 1.1 the fabric's and the parcels', and 0.4 the benchmark's. The stewards took 1.8. These are samples sorted by symbol, so the split is rough.
The same queue takes 0.35 µs with warm caches, so most of that was cache misses: a job of ten lines, its list node, its column and its domain. A peer under a backlog also had 80 to 85 MB of private memory, against a floor of 64.

Figures are single runs of 1 to 3 s after a warm-up of 1 s, on 32-core virtual machines. *Quiet* ones had the machine to themselves. The others ran at a raised priority beside compilers and tests. None had a violation.

## Options

| Option | Verdict |
|---|---|
| `submit` encodes the row straight into the office's parcel, with no state for each column | The plan, and not built. The limit for each column, a column's flush and the `fresh` flag all need that state anyway. Rows of one column could not share a run, which costs 28 bytes and a verdict for each. We estimated 0.25 µs a row less than the chosen design |
| Rows in blocks, and a `Submission` that owns its block | Not built. One silent office of 16 would pin every block, which comes to about 130 MB |
| A smaller `Job` | Not built. Every path reads its fields, and its receipt and token alone take three lines |
| **A light row in the column's queue, which is promoted to a job on any rare event** | Built. It skips the router, the tokens of doubt and the list node. The sender's rules for order are unchanged, and every error is still met by a job |

## What it gained

| | Before | After |
|---|---|---|
| 64 peers, 8 M/s offered: M/s committed | 6.1 (quiet, in stage 3) | 7.6; 7.5 quiet |
| `direct`, overloaded: M/s, and µs a row (quiet) | 6.7 to 8.8, and 3.0 (in stage 3) | 11.5, and 1.9 |
| `direct`: p99 | 22 ms at 7 M/s | 9 ms at 8 M/s (quiet) |

The old code did not run in turn with these. The first figure after also has the outbox using its last buffer again, where it had rotated through 17. The quiet ones also have the longer rounds.

**A wrong turn.** A hint says whether to try a light row, so that visits pay nothing. At first one refusal cleared it. The next row was then a job, most often for a hot column, and promoted that column's whole backlog.
With 256 peers and 16,384 columns at 4 M/s, 2.3 M/s were committed at 11.5 µs a row. Once it took 64 refusals in a row, 3.9 M/s were, at 6.8 µs. That run also had half as many passes in a round.

## The memory

The largest peer of 64, with 20 M/s offered. It includes the benchmark's own.

| After | MB |
|---|---|
| Light rows alone | 85 |
| A steward on memory fetches 1 MiB ahead, and not 16 | 79 |
| At most 4,096 spare jobs. They were bounded by the rows on their way, so the jobs of the first 100 ms stayed beside the light rows | 70, 72 |
| A steward frees its senders' large buffers once they are empty | 65 |
| At most 1,536 spare jobs | 60 |

We had expected light rows to be enough. But the figure is a maximum, and the largest peer was the one with the hottest office. When that had 70 MB, the median peer had 48. The last step accounts for under 2 MB, so the rest of its gain is noise, and the margin is thin.
Bounding the spare light rows at 4,096 too put 8% of the samples in the allocator, and was undone.

## What is left

- **8 M/s and 20 M/s with a p99 of 2 ms are both missed.** On `direct` the senders still have three quarters of the samples, spread thinly. The largest item, at 8%, is the first read of the domain behind a `Column`. A handle that kept the address of its queue would save it.
- On the shim the hottest office has about a sixth of the rows, and its steward shares a core with two workers. We take that to be the limit at 8 M/s, since about a quarter of the rows stayed late.
- Rows of sources and datasets, rows under a guard, calls with several rows and asyncio's calls are still jobs.
- The gain through servers was not measured by itself.
