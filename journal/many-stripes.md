# Many stripes on one machine

## The problem

A mirrored region now has 24 stripes, so that it can spread over twelve machines. A process that served many stripes shared nothing between them. With 24 it had 32 children and 436 threads, took 1.5 GiB of disk and 3 s to start, and used 0.45 cores with no client.
With the layout for 8 TiB, its logs would have taken 48 GiB. The aims were that a small region costs no more than it did with one stripe, and that six mirrors cost a row no more than three did.

**The second aim is missed, and so is the first for time and threads.** Memory and disk under a small load are about what they were.

## The result

`bench/word/many_stripes.py` ran on a quiet machine of 32 cores, three times for each commit in turn. Three servers had four cores each and **shared one disk.** The load was 400,000 rows a second for 5 s, from 32 peers to 8,192 columns.
The figures are medians for one server with its stewards, but a row's time is that of all three. The new code also has the stage's other changes, such as those to the stewards' passes.

| | Stage 2, 3 stripes | New, 3 | New, 6 | Stage 2, 24 | New, 24 |
|---|---|---|---|---|---|
| Start, s | 0.62 | 0.44 | 0.52 | 3.01 | 0.79 |
| Idle threads | 56 | 40 | 48 | 436 | 84 |
| Idle memory, MiB | 33 | 19 | 24 | 298 | 60 |
| Idle disk, MiB | 201 | 67 | 68 | 1,542 | 110 |
| Idle cores | 0.060 | 0.052 | 0.052 | 0.447 | 0.113 |
| Memory under load, MiB | 523 | 1,106 | 381 | 922 | 531 |
| Disk under load, MiB | 329 | 1,048 | 1,036 | 1,548 | 506 |
| µs for a row | 16.1 | 13.9 | 19.9 | 26.1 | 20.9 |
| p50, ms | 8.9 | 6.2 | 9.8 | 62 | 44 |
| p99, ms | 16 to 41 | 9 to 10 | 15 to 20 | 92 to 122 | **887 to 1,464** |

- One stripe of stage 2, on a crowded machine, had 18 threads, 13 MiB of memory and 129 of disk, and used 0.02 to 0.03 cores. It started in 0.5 s. The new code was not measured with one stripe.
- **On 24 stripes the new code held only 93% of that load.** Its 72 logs were 16 MiB long, so its checkpoints began at once, where stage 2's had none in so short a run. That is our guess at the cause. A crowded machine did not show the long waits, though leaders handed over there for a slow disk.
- Two changes followed, and were not timed on the quiet machine. A short log now grows as soon as a checkpoint falls behind. And a region of this size no longer takes a gigabyte of disk and memory ahead of its load.
- Under a moderate load, three machines are several times quicker with 3 stripes than with 24. Each stripe makes its own passes, entries and syncs, however few rows it has. One log for a machine would end that, and the design rules it out.

## The default is 12

The default was 24 so that twelve machines could each lead two stripes, and a busy stripe could share its machine with a quiet one. We had guessed that a stripe would cost little once a machine's stripes shared its threads.
But 24 was slower than 12 on every set of machines, and [growth collapsed on 24 and held on 12](where-the-time-goes.md). Twelve machines can still each lead one. No format changed, and the rest of this entry was measured with 24.

- The largest domain that fits by default rose from 272 to 546 GiB, which we found by creating ever smaller ones. So `test_usual_stripes` asks for 800 GiB where it asked for 400, and counts 36 mirrors.
- `fablock cluster` starts one process for each machine from the default number of stripes on, and one for each mirror below it. That bound fell to 12 too.

## Each change by itself

These are one idle server of 24 stripes, in single runs of a build with little optimisation, on a crowded machine. Counts are sound, and times are good to about a third.

| Change, on top of those above it | Processes | Threads | MiB | Disk | ms of a core each second | Wake-ups a second |
|---|---|---|---|---|---|---|
| Stage 2 | 33 | 434 | 285 | 1,539 | 455 | 6,800 |
| Short logs, shared memory and sockets, one steward, fewer questions about room | 3 | 119 | 41 | 99 | 227 to 313 | 4,500 to 5,000 |
| Shared threads for checkpoints, reads and timers | 3 | 79 | 41 | 99 | 222 to 265 | 3,100 to 3,400 |
| One port | 3 | 84 | 36 | 99 | 243 | 3,900 |
| Bundles | 3 | 84 | 27 | 99 | 233 | 3,900 to 4,300 |
| Ticks on the clock's grid | 3 | 84 | 26 | 99 | 102 to 112 | 1,600 to 1,700 |

The changes in the second row were not measured apart. Bundles gain nothing until messages fall due together. The layout for servers then added 34 MiB of memory and 11 of disk.

## A log that grows

| Option | Verdict |
|---|---|
| A long ring, with holes made behind it and zeros ahead | No format changes. But a disk that another program fills would stop the log, and with it the truncation that frees the disk |
| Double the ring when its blocks lie in an even lap | No format changes either, but an idle log may never get there |
| Segments in any order, which recovery finds | An unreadable block at the log's end could no longer be told from one that was never used |
| **Put the new places just before that of the log's first block** | Chosen. Nothing that can be written before the next checkpoint ends changes its place, so that checkpoint's ledger records the growth, and the log never pauses |

Erasure used to go by the numbers of the old blocks, which a growth would lower. It now goes by the numbers with which their places are next written. `LogShape` is checked for every way in which a small ring can grow twice.
The store's search for crashes has a growing log, but the mirrors' search does not. A log never shrinks.

**Our wrong guess was that a log could grow under the large load.** On 44 machines the first version fell from 4 to 2.8 million rows a second, and wrote twice the bytes. It counted columns only in the file, and by the old layout.
Columns are now counted in memory too. A region whose quotas say that it is large gets its long logs at its first start, as before. A mirror that is filled from others still has to grow its own.

## Memory

A stripe's limits follow the length of log that its load asks for, up to an equal share of half the machine's memory. A pool of pages for the whole process would let a hot stripe use an idle one's share. It was not built, since it needs a lock and a way to take pages back.
So a stripe keeps the pages that it once took. The budget does not know of a container's limit. A pool's first chunks and the table of shortcuts now start small, where each stripe took 6 MiB.

## Threads and the steward

Each stripe keeps a thread for its log, since a sync blocks, and one for its core, which sleeps unless the stripe is busy. Checkpoints, copies and the logs' zeros take turns on three threads. That is all the common pace there is.

The plan gave each lead a thread in the steward's process. But a stripe's links are tasks of the thread that opened the region, and opening it takes as long as a takeover. So there is a thread, with the region already open, for every four cores, up to four, and leads are dealt out among those.
A steward that is killed now takes all of its machine's offices with it, until the spare has them.

## One file

A machine's stripes share a file, and ext4 locks the whole of it for a buffered write or one into a hole. A trial had 6 or 24 logs beside three checkpoints, on a crowded machine.

| | Checkpoints, MB/s | A log's write at the p99, ms |
|---|---|---|
| One file | 119 to 168 | 6 to 17 |
| A file for each | 175 to 192 | 4 to 27 |
| One file, with `fallocate` before each write or piece | 126 to 167 | 9 to 27 |
| One file, with the kernel's asynchronous writes | 175 to 187 | 4 to 9 |

Asynchronous writes let go of the lock before the disk answers, and are the next thing to try. They were left out because the tests that fail or slow a disk catch only `pwritev2`. No further work was done on a row's cost.

## A bug on the way

To spare system calls, a roomy disk was asked for its free space only twice a second. Three tests of a disk that fills at once caught that. Now only the question to the other stripes is rare.

## Changed tests

| Test | Change |
|---|---|
| `LongLog.IsOnlyForALargeStripeOfManyColumnsOnADiskWithRoom` | The rule for a first log changed. Three tests have the new one |
| `LongLog.SharesItsDiskOnlyWithTheStripesOfItsOwnMachine` | Deleted with the count of stripes by the URL. `GrowingLog.FollowsItsLoadUpToAnEighthOfTheDisk` has the bound |
| `LongLog.HasItsMemoryMadeReadyOnlyOnceItsStripeHasShownThatItIsLarge` | The store now decides that a stripe is large, so the first two lines expect nothing |
| `StewardsOfMirrors.ASpareTakes...` | A steward no longer names a stripe, so it waits until mirror 0 leads stripe 0, and kills that server's |
| `StewardDoor.*`, and one test in `space_test.cpp` | They call the new interfaces |
| `test_the_servers_front_end_cannot_reach_its_store` | It covers all the front end's files |
| `Scene.region`, the mirrors' `Cluster`, the audit's storage drill, and one region each in `process_test.cpp`, `test_restore_notes`, `test_keys`, `test_trunks`, `test_consumers` and `test_serve_metrics` | They ask for one stripe, which they had before. `test_usual_stripes` has the default |

Most of those were first run with 24 stripes. The ones that failed count three mirrors in `status --json`. Scripts that do so must add `--stripes 1`, as the changelog says. The manual's recipe counts lines of `status`, which therefore lists only stripe 0 and those in trouble.
