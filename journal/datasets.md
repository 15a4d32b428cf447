# Datasets: how rows that come singly end up packed

## The problem

Used for analytics, a column gave an 8-byte value a frame of 64 bytes, and scanned 600 times slower than a mapped file. A dataset had to take at most 1.25 times
Arrow's size, scan a column at half the fabric's speed, and still take single rows at the headline rate. The first two want each column's values together. The last wants one
small write for a row, on the path that offers, tokens and restores already know.

All figures are from real processes on a 32-core AMD EPYC VM, on which other programs used 10 to 30 cores. Raw speeds moved between 5 and 10 GB/s from run to run, so
the benchmark came to alternate raw and formatted accesses on the same pages. Before it did, one build showed both 76% and 43% for the same write.

## Layouts

`build/bin/fablock-dataset-layouts`: 200,000 blocking appends of five 8-byte values from one process, and a scan of one column. One run. Sizes are worked out.

| Layout | Size over Arrow's | A row, us: direct / shim | Scan, GB/s: direct / shim |
|---|---|---|---|
| A column for each field, with `append_all` | 8 | 16.5 / 23.9 | 0.08 / 0.15 |
| Whole rows in one column | 3.2 | 4.0 / 5.0 | 0.19 / 0.09 |
| Arrays written in place, with no checksums or strings | 1 | 7.0 / 12.5 | 7.7 / 2.0 |
| **A log that its holder packs into blocks** | 1.01, and the log | 3.8 / 5.2 | 2.1 / 1.3 |

Arrays in place scan best at this size. But each value costs a fetch and a write of its line, so a row's cost grows with its columns and the lock is held that long.
And a row has no frame there, so offers, tokens and restores would each have needed a second design. The log keeps all three, and submit needed only to ask for room before a commit.

Two more were worked through and not built. Keeping the log and the blocks in two domains needs a second lock in the middle of a holder's pass, and lets a restore find them at different ages.
Packing in place, within one ring, moves the tail on by a lap each time, which would use up a large domain's positions.

## What commits what

A block counts once a manifest is in the log, so a large append has a frame and a token like any row. A drop was first to be a manifest too. But a full dataset has
no room for one, so the first row is a checked word, as a column's head is.

Row numbers must not repeat after a restore. A frame that says so would again need room. Instead the numbers follow the jump that the log's positions make anyway.

The first search for faults found, at seed 45, that a revoked owner could read the next owner's writes and report damage. An owner's error now counts only once its life is known to have lasted.

## Small batches

Written as blocks, they scan slowly for as long as they are kept. Sent through the log, they are written twice. Shares of raw speed, on `direct`:

| Rows in a batch | Way | Write | Scan of 8 bytes / 4 bytes |
|---|---|---|---|
| 512 | Blocks | 13% | 19% / 13% |
| 1,024 | Blocks | 20% | 31% / 24% |
| 100 | The log, row by row | 2% | 51% / 41% |
| 100 | **The log, as columns** | 6-7% | 51-72% / 52-65% |
| 1,000 | **The log, as columns** | 14-19% | 50-77% / 43-64% |
| 4,096 | **Blocks** | 35-56% | 38-64% / 30-49% |

Packing at 768 KiB and not 512 raised the scan of single rows from 47-56% to 58-70%. It also makes the stall longer, and a snapshot of a full log takes 0.38 ms.

## Wrong guesses

- That the checksum was the cost of a scan. XXH3 runs at 33 GB/s with SSE2, and at 56 and 89 with AVX2 and AVX-512. Fetching each chunk costs more, so there is no dispatch.
- That prefetching would help. In the fabric's load, 1 to 8 KiB ahead, it gave 4.6-6.9 GB/s against 4.9-5.6, with no trend. Fetching the next block's source while storing this one gave 42-55% against 56-60%.
- That smaller blocks would write faster, by staying in the cache. At 128 and 256 KiB they did not, and scans, in batches of half a block, fell from 4.4 GB/s to 3.0 and 3.8.

Following up to 32 chains of headers at once changed little on memory. It is there for a network, where it makes about 64 waits of 1,024.

A large append is copied before it is hashed and stored, which is about a seventh of its time. Without the copy, an array that another thread changed would be committed as damage.

## What stays missed

A column of booleans scans at 3-17% of raw: a block has under 2 KiB of it, which is read faster than the block's header. Columns of 4 bytes fall short when their blocks are at their smallest.
Merging blocks later would mend both, but a ring cannot give back space in its middle.
