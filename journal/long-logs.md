# Long logs for stripes of many columns

A checkpoint writes, for each column that has grown, its last page, the directory above that, and the page of its record. These lie far apart, however few rows came.
With a log of 256 MiB, one stripe of 4,096 columns kept [its disk](one-disk.md) at the limit of 42,000 requests a second, and committed 0.6 to 0.7 million rows a second.
Four stripes of 16,384 columns each did not finish one second's million rows in seven, and their leaders changed again and again.

| Option | Verdict |
|---|---|
| Four times the memory for changed pages | Measured on the large load: about half of the million. The log then forces the checkpoints |
| Carry the changed lines of unfinished pages in a sequential part of the checkpoint, as a prototype did | Not built. By calculation, 12,000 requests for each checkpoint in place of 32,000 to 48,000, which is still 60,000 a second for twelve mirrors. And recovery, the scrubber, a salvage and the count of free pages would each have to know of them |
| Put pages wherever the checkpoint is writing, with addresses in the directories | Not built. It ends the scattering for good, but needs a cleaner, and the file would no longer be the region |
| **A longer log, and as much memory for changed pages** | Chosen. The requests fall in proportion, and nothing about recovery changes |

| `fablock-passes`, three mirrors on one disk | 256 MiB | Long log |
|---|---|---|
| One stripe, 4,096 columns, 1.2 M/s offered | 0.72 M/s, at 40,000 requests a second | 1 GiB: held with a p99 of 40 and 55 ms, at 20,000 |
| Four stripes, 65,536 columns, 1 M/s offered | Under 0.15 M/s | 2 GiB: held for 20 s, with a median of 6 ms. Over 35 s, 0.78 M/s |

**The large load is not sustained on one such disk.** Its first checkpoints begin after about 15 s, so a run of 10 s does not meet one, and says nothing about them. The load held through their first seconds,
at 45,000 requests a second. Then the disk fell to 0.4 GB/s for large writes, having taken about 35 GB in a minute, 24 of them the logs' zeros. We take that for its host's cache filling. The logs alone need 0.68 GB/s.

The prices are disk, memory and time. A busy mirror took 1.1 to 1.5 GB of memory. The first start took 2 to 3 s for three logs of 1 GiB, and 17 to 32 s for twelve of 2 GiB on one disk.
A restart reads the whole log, which was not timed. Filling the log in the background was rejected: it would compete with the first minute's load, and a full disk would show late.

[Carries](carries.md) were built later, and the memory for changed pages no longer depends on the log that the disk had room for.

So only a stripe of over 128 GiB with about 2,000 domains or more gets one. The extra part lies after all areas, so no other offset moves, and a file that was served before keeps its log.

Logs have since been made to [start short and grow](many-stripes.md), but for a region that is made large.
