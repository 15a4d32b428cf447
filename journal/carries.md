# Carries: checkpoints that do not rewrite a page for each column

A checkpoint wrote, for each column that had grown, its last page, the page of its record and a directory. With 16,384 columns on a stripe that is 50,000 scattered writes and 200 MB, however few rows came.
[Longer logs](long-logs.md) had only made that rarer. On separate machines, at 2 M rows/s offered to 65,536 columns, every server wrote 255 MB/s for under 45 MB/s of entries, and the load held 438,000.

## The options

| Option | Verdict |
|---|---|
| Carry only unfinished last pages, as a prototype did | By calculation 65,000 requests become 24,000 with a checkpoint every 3 s, but only 54,000 with one every 12 s. And the records and directories are two thirds of the requests |
| Put pages wherever the checkpoint is writing | It needs a cleaner, and the file would no longer be the region, which backups and opening by path rely on |
| Carry whole pages, compressed | The lock table is stored under masks, so its pages are noise |
| Log the changed lines again, as entries | Commits would wait behind 100 MB, and the mirrors' logs would differ |
| **Carry the changed lines of any page or directory** | Chosen. The server needs a bit for each line, and no idea of what a tail or a record is |

A carried page is simply still changed, so the cache, the count of free pages, the scrubber and the copy to a mirror needed no change. The earlier entry had feared that each would.

There are two carries because they belong to different moments. Checksums must be on disk before any page is overwritten. The pages' lines stand for the part of the log that was let go, so the old ones must last until the very end.

## What to carry

This is renting against buying. A page is carried until that has cost as much as writing it.

**Our first rule counted only requests,** and judged each stretch of neighbouring pages as a whole. With 64 seats the records lie on neighbouring pages, so 74 MB, in which 1 MB had changed, went as one cheap request.
The separate machines' disks are short of bytes, and not of requests. Now each page is first judged by its own bytes.

These are counts for one checkpoint of a lone server under `fablock-passes` at 500,000 rows/s, whose columns lie far apart, as they do with default sizes.

| | Requests, before | After | MiB, before | After |
|---|---|---|---|---|
| 1,024 columns, 64 seats | 2,786 | 1,043 | 127 | 114 |
| 16,384 columns, 256 seats, a log of 1 GiB | 49,960 every 4.9 s | 12,474 every 6.9 s | 512 | 460 |

So the second load makes a sixth of the requests a second, and two thirds of the bytes. Its rows alone are 420 of those 460 MiB.

## A small disk

With the carry, the separate machines still wrote 205 to 226 MB/s for 30 MB/s of entries. Their disks have 8 GiB, so the log was cut to 256 MiB, and the memory for changed pages followed the log.
The pages of 16,384 columns alone then called for a checkpoint, and did not fit in the carry's share. That memory now follows the number of columns, and a carry needs 1 GiB of free disk, where it needed 4.

| A lone server with 16,384 columns and a log of 256 MiB, at 250,000 rows/s | A checkpoint every | Its requests | Its MiB |
|---|---|---|---|
| Before | 0.7 s | 25,500 | 123 |
| After | 2.2 s | 5,600 | 103 |

## The pace, and what each change gained

A sync waits behind one piece of every mirror that shares the disk, and twelve pieces of 4 MiB take 36 ms. A checkpoint also began at 55% of the log and ran half of the time, so it needed twice the rows' rate.
It now begins at 38%, from which it ends about when the next is due, and its pieces have at most 1 MiB.

These are `fablock-bench --fabric tcp --mirrors 3 --durable --servers 4 --api submit --dead-after-ms 500`, with 64 peers, on a 32-core AMD EPYC virtual machine with one disk. Each is a single run, in this order, and none had a violation.

| 2 M rows/s offered for 7 s, after 3 s of warm-up | Thousands a second | p50, p99 in ms | Longest sync of a log | Steal, % |
|---|---|---|---|---|
| Compression and carries, at the old pace | 1,967 | 85, 209 | 66 | 2.6 |
| Beginning at 38% | 1,576 | 391, 2,768 | 186 | 1.3 |
| That, pieces of 1 MiB, and the log by `O_DIRECT` | 1,973 | 42, 170 | 23 | 0.4 |
| **That without `O_DIRECT`, as shipped** | **1,987** | **38, 67** | 37 | 0.2 |
| The third row with no carries | 1,948 | 90, 631 | 32 | 0.2 |
| The third row with no compression | 1,438 | 885, 3,557 | 35 | 0.2 |

**So the rate is carried, and the p99 of 60 ms is missed,** in the one run that we have. The earlier start by itself did harm, and the small pieces were not tried without it, so it may be worth nothing.
The disk took 1.3 to 1.45 GB/s, which is about its limit, and the processes took 23 of the 32 cores.

In an earlier sitting, at the old pace, with the first rule for carrying and 1 s of warm-up, neither change showed a clear gain: 1,771 with neither, 1,877 with compression, 1,621 with carries and 1,621 with both.
`O_DIRECT` then gave 1,931, and 1,953 with written pages dropped from the kernel's cache. It shortened the syncs in both sittings, but not the p99 in the second, so it stays out.
A run on tmpfs, meant to show the limit without a disk, held only 1,104. We take that for the cost of touching new memory on those machines, which was 2 µs for each KiB in a profile.

| 1 M rows/s offered to 65,536 columns for 14 s, after 5 s, as the third row, with logs of 768 MiB | Thousands a second | p50, p99 in ms | Requests of its 24 checkpoints | Their GiB |
|---|---|---|---|---|
| Carries | 996 | 22, 77 | 88,000 | 5.9 |
| None | 984 | 21, 347 | 425,000 | 7.6 |

Those logs were shorter than the usual 2 GiB, so that the run would meet checkpoints. The start and the end of such a checkpoint each stop the core for about 25 ms, which is the next thing to cut.

## What went wrong

- **The first version had a p99 of 416 and 429 ms, against 58 with no carry,** in that second load. As a checkpoint begins, every busy page is copied, and the copies counted as load. So the writers were at once too far ahead,
  and waited for the 600 ms that the plan took. Without a carry they had only just missed that limit. Copies no longer count, and the p99 was 69 ms. All of these are from a crowded machine.
- **A follower applied its whole backlog before it answered,** for up to 70 ms of processor time. It now stops after each millisecond.
- **The search of crashes failed at once, and the fault was its own.** Its client went on sending after a redirect. The code before the carry failed in the same way at seeds 31 and 71.
- **One of eight removals survived at first.** A page that a recovery has read must be written again, since the kernel may show what the disk never got. The carry's lines happened to mend the page, until the test wrote to it once more.

The two searches of a lone server's crashes passed 400 seeds each, and the mirrors' passed 300 with losses and 300 without. In 20 seeds the mirrors' recovered from a carry about 200 times.
