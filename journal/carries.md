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

## What went wrong

- **The first version had a p99 of 416 and 429 ms, against 58 with no carry,** in that second load. As a checkpoint begins, every busy page is copied, and the copies counted as load. So the writers were at once too far ahead,
  and waited for the 600 ms that the plan took. Without a carry they had only just missed that limit. Copies no longer count, and the p99 was 69 ms. All of these are from a crowded machine.
- **A follower applied its whole backlog before it answered,** for up to 70 ms of processor time. It now stops after each millisecond.
- **The search of crashes failed at once, and the fault was its own.** Its client went on sending after a redirect. The code before the carry failed in the same way at seeds 31 and 71.
- **One of eight removals survived at first.** A page that a recovery has read must be written again, since the kernel may show what the disk never got. The carry's lines happened to mend the page, until the test wrote to it once more.

The two searches of a lone server's crashes passed 400 seeds each, and the mirrors' passed 300 with losses and 300 without. In 20 seeds the mirrors' recovered from a carry about 200 times.
