# Backups, checks and restores of large data

## The problem

A review saw a backup of 5.8 GB run at 57 MB/s, and another stall writers for 83 s. `bench/bulk/time_tools.py` now times each tool beside a plain copy. Unless they say otherwise, the figures here are single runs on a 32-core VM with a load near 100.

| Cause | How it showed |
|---|---|
| The mapping forbids read-ahead, so a cold file came in one page fault at a time | `check` of 0.5 GB took 90 s |
| Every line went through the shim's cache, and the backup's file took a fault for each page | In memory, 1 GB took 2.6 s to check, 3.8 s to back up and 3.2 s to restore. `cp` took 1.3 s |
| Every page stayed mapped | The backup of 1 GB had 1,927 MiB resident |
| `check` read a batch's columns one after another, and a link kept about 128 KiB of long reads under way | By reading the code |

## The speed

| Option | Outcome |
|---|---|
| Let the kernel read ahead in the mapping | Not built. It makes the [large folios](bugs/read-ahead-blocks-full-disks-truncation.md) that waste the disk, and the pages stay mapped |
| A fast path for long loads in the shim | Not built. Readers of the protocol would meet a kinder shim |
| `copy_file_range` | Not built. It serves only a backup by path, and only within one file system |
| **The three tools reach domains' data by `pread` and `pwrite`** | Built, as `in_bulk()`. The table's lines still go through the back end |

With that, and with the faster scan of frames that landed meanwhile, 1 GB in memory took 0.09 s to check on four threads, 0.64 s to back up and 0.93 s to restore, against 0.87 s for `cp`. Cold, 2 GB took 1.2, 3.7 and 2.8 s, against 5.3 s.
One thread keeps up with `cp`, and by path every stripe is in one file, so backups and restores got no more threads. Through servers 16 columns are read at once, whichever stripes they are on. These steps were not timed one by one.

Short loads first stayed on the mapping, to keep words whole. After a restore every read probes for a gap, and the kernel maps 64 KiB around each probe, so `check` still had 70 MiB of a 96 MB column resident. They are now read twice instead.

The backup sends each piece to the disk at once and keeps 16 MiB on the way, so that a mirror on the same disk never syncs behind gigabytes.

A restore read each column once in its rehearsal and again for real. It now trusts a rehearsal that found no loss, except for datasets and columns with an annex.

## The pause

| What it grew with | Now |
|---|---|
| Busy locks, which were waited for in turn, with up to 63 others given back each time | Windows of 256, 1,024 and 4,096 are asked for at once, with a short wait |
| A slow holder, for up to 1 s | The round ends after 100 ms, and the next takes that lock first, while it holds nothing |
| Rows added during the second pass | Passes go on until one copies at most 8 MiB, or they stop shrinking |
| Rows of writers that outrun the copy | Beyond 8 MiB, a column is unlocked first and copied afterwards, as a steward's is |
| Rows that were truncated meanwhile, which were erased from the copy | They are erased after the pause |
| About ten round trips for each column | The holder knows its own record, which leaves two or three |

The simulator had three mirrors 1 ms apart, and 32 writers that hold a random column for 10 ms. The old code made one wait 321 ms with only 512 columns. With 4,096:

| Tasks | Longest wait, ms | The same with fewer round trips |
|---:|---:|---:|
| 512 | 328 | |
| 1,024 | | 171 |
| 2,048 | | 144 |
| 4,096 | 192 | |

The guess was that round trips would set the pause on loopback too. The backup's one thread does: switching between a thousand tasks misses the cache at every step. Fewer round trips cut the unlocking of 4,096 columns from 315 to 129 ms there.

Unlocking every column before its rows are copied would be shorter still. But one truncation anywhere would then spoil each round.

## On a machine with nothing else to do

These are single runs on 32 cores and ext4. The steal was 3% of the busy time in the first row, none in the second, and 13% in the third.

| Seconds | Plain copy | `check` | `backup` | `restore` of the backup |
|---|---:|---:|---:|---:|
| 20 GB by path, not cached | 53.2 | 4.8 | 30.1 | 10.9 |
| 3 GB by path, cached | 2.7 | 0.3 | 2.1 | 1.0 |
| 5 GB through three mirrors on loopback | 9.3 | 7.9 | 7.1 | 1.4 |
| Before: 3 GB by path, cached | 2.1 | 4.5 | 10.8 | 8.8 |
| Before: 0.5 GB through mirrors, with 37% steal | 2.1 | 5.4 | 3.8 | 2.3 |
| 0.3 GB in rows of 64 bytes, on `direct` in memory | 0.51 | 0.07 | 0.38 | 0.27 |

The cached `cp` took 1.4 s before its sync. The cold one spent all its time on the processor, so it is a kind yardstick. The backup of 3 GB had 21 MiB resident, against 5,757 before.
Under four writers on 4,096 columns it held up a `submit` for 46 ms and a `lock()` for 50.

The other runs with writers reached their time limits before they had a result, with the old code too. Creating 4,096 columns on a real disk is the likely cause, though it was not timed there.
So the pause was not measured at 20 GB or on quiet mirrors, nor were a refill and a served restore at 5 GB.
On the busy machine, `lock()` through mirrors waited 192 and 278 ms in two runs, so the 250 ms is not yet sure there. A served restore of 1 GB and 4,096 columns took 8.4 s, against 2.7 s for a socket copy, before it was spared one scan.
It still reads the rows twice, and the servers read their pages twice more, so it probably misses half the speed of a copy.
