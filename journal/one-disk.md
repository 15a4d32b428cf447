# Twelve mirrors on one disk

At the headline load through twelve mirrors on one machine, the p99 followed the longest sync, which was 39 to 356 ms ([baseline.md](baseline.md)). The target is 20 ms.

All figures are from 32-core AMD EPYC virtual machines that ran nothing else, with ext4 (no journal) on one virtual disk. Each sitting had another machine, and their hosts had other tenants.
`fablock-passes` makes the writes of stewards, with no senders: about 190 logged bytes a row, and the same rate on each stripe. Times are in ms, and each is one run of 4 to 12 s.

## What the disk can do

From [a probe](../bench/alternatives/fabric/disk_probe.md), in runs of 2 s. The p99 weighs each sync by its length, as a row meets it.

| Twelve logs, MB/s in all | Pages beside them | Median sync | p99 | Longest |
|---|---|---|---|---|
| 300; 1,200 | None | 0.5; 0.7 | 1.2; 2.5 | 2; 6 |
| The same by `O_DIRECT` | None | 0.5; 0.8 | 2.0; 7.0 | 3; 13 |
| 4,100, which is all that it takes | None | 5.7 | 19 | 23 |
| 300, by `O_DIRECT` | 180 MB/s of new blocks, 32 KiB together, in pieces of 64 KiB; 256 KiB; 4 MiB | 0.9; 1.8; 0.6 | 2.7; 9.5; 34 | 6; 13; 44 |
| The same | Single pages, in pieces of 256 KiB: it takes 42,000 a second | 4.0 | 15 | 19 |
| 42 | As many new blocks as it takes, 1,350 MB/s, in pieces of 4 MiB | 3.1 | 105 | 105 |

So a sync is long only behind checkpoints. There are two limits: about 42,000 requests a second, and 1.3 GB/s once new blocks are among them.
A row costs three mirrors about 900 bytes, so **the roofline of this disk is 1.3 to 1.5 million rows a second.** Two million needed [fewer bytes](logged-bytes.md) and [cheaper checkpoints](carries.md).

## What each change gained

| Change | Load | Before | After |
|---|---|---|---|
| Rows are logged once, in passes. No change to the store | 400,000/s, 4 stripes: p99 | 85, 255, 1,514 with senders | 8.8, 8.6 without |
| A checkpoint's pace and pieces count 16 KiB for each request | 900,000/s: p99; longest sync | 50, 107; 133, 100 | 36, 24; 29, 17 |
| [A longer log](long-logs.md) | One stripe of 4,096 columns, 1.2 M/s offered | 0.72 M/s | Held, p99 40 |
| A steward's connection may have 16 MiB under way, not 512 KiB | The same, 2 M/s offered | 1.14 M/s | 1.23 M/s |
| No gap after a large entry | The same | 1.23 M/s | 1.47 M/s |
| Those two, `memmove` for `rep movs`, and a copy less of each entry | The same on tmpfs, 4 M/s offered | 1.73 M/s | 2.72 M/s |

A checkpoint begins with its directories, one scattered page for each column. Counted by bytes, they went 64 to 1,024 at a time.
The connection's limit showed as a rate that was the same whatever was offered, with no slow sync: 512 KiB for each commit. It would also have turned any sync of 25 ms into a backlog at the headline load.

In the last row the whole leader went from 1.03 to 0.86 µs of processor time a row. The two savings of copies were not measured apart, and nor was logging a run without encoding it again.
A quarter of what is left is `memmove`, since a row is copied about ten times between the socket and the disk.

The leader already sent entries during its own sync, and committed on any two disks. A mark's write never took 10 ms on these machines.

## What failed

| Idea | Result |
|---|---|
| `O_DIRECT` for the log, or for pages | No better in the probe, and with new blocks it wrote less than half as fast at the higher rate |
| Dropping written pages from the kernel's cache | 1.14 M/s against 1.38 in overload, and no clear change at the headline |
| Pieces that double from 64 KiB ([patch](../bench/alternatives/checkpoint-pieces.patch)) | At the headline 29, 38, 35, 27 against 4.8, 5.9, 5.8, 5.4, always running first. In another sitting, running second and third of four, 12 and 9.2 against 16 and 23 |
| Pieces of at most 512 KiB until the checkpoint is far behind | 27 and 18 against 36 and 24, at 900,000/s. That is within the noise, it gained nothing with senders, and it was not tried in overload |

The third row is a warning: what looked like a clear loss may have been the order of the runs. Only the requests' cost and the last two rows were run in both orders.

**The headline is not always under 20 ms.** As shipped, the servers alone gave 4.8, 5.4, 5.5, 5.7, 5.8, 5.9, 16, 23 and 29. In the slow runs every log's syncs took 10 to 44 ms for up to half a second,
as did checkpoints' pieces. Whether the host or our own writes began those spells was not found.

## With senders

These are the first runs of `fablock-bench --fabric tcp --mirrors 3 --durable --servers 4 --api submit --dead-after-ms 500` with stewards, 10 s each. The machine's host was busy:
its cores waited about a second for every three that they ran.

| Rows a second | Median | p99 | Longest sync | Processor, µs a row |
|---|---|---|---|---|
| 400,000 | 26, 20 | 73, 74 | 41, 24 | 44, 47 |
| The same, with pieces of at most 512 KiB | 22, 23 | 220, 72 | 30, 18 | 46, 44 |
| 1 million, of which 967,000 were committed | 131 | 717 | 116 | 19 |

**So the target of 20 ms was missed,** but the p99 no longer follows the longest sync. The runs took 18 to 19 cores at either rate, where the servers alone take 5.5 for the same writes.
That points to the senders' packets, on 256 links. No profile was taken.
