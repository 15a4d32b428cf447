# The store of a word server

## The problem

The first server mapped its file and wrote through the mapping. Four faults came from that one choice:

- The kernel wrote pages back when it liked, so no checksum could say what a page should hold after a crash.
- A full btrfs killed the server with SIGBUS, at an overwrite.
- Recovery replayed the log into the file before it knew that the log was whole.
- A checkpoint was one `fdatasync` of everything, and commits waited behind it: 64 to 119 ms, every 1.8 s.

Mirrors and the simulator also needed a stripe to be a deterministic state machine behind a `Disk`.

## Checksums

| Option | Why not |
|---|---|
| Keep the mapping, and sum again whatever the log touches | Damage in the rest of a page that the log touches becomes valid. Those are the hottest pages |
| A sum for each line | The same within a line, and a second cache miss for every access |
| A flat table of page sums | A zeroed block of the table reads as "holes", and the table needs a journal of its own |
| **Our own page cache, with a tree of sums in two places each** | Chosen |

We compared these on paper. With the last, the file changes only at a checkpoint, and the new sums are on disk before any page is overwritten.
So a page is either as its sum says, or is made so by the log, or is damaged. It also gives holes without a system call, and recovery in memory.

It has two prices. A busy column costs up to two directory pages in each checkpoint, beside its own. And after a kill the log is the only copy
of recent writes, where the mapping was a second. So each log block carries a line of parity, which also tells a flipped bit in the last flush from a tear. A
whole block that is lost is still lost, and is named.

## Entries are unconditional

The leader leaves out revoked lives' writes and repeated runs before it logs them, so applying an entry decides nothing. That is what lets
a checkpoint's writes be made again over torn pages, and lets pages and entries be mixed in a copy to a mirror.

## Speed

`fablock-scatter URL --columns 1024 --seconds 4`: 64 processes, each with one batch of 200 scattered accesses under way, against one stripe of 512 GiB on loopback. A quiet
virtual machine of 32 AMD EPYC cores, ext4 on a virtual disk, and the server on 4 cores. Each cell is one run, and runs of one variant differ by about 10%.
The variants are in [server-disk.patch](../bench/alternatives/server-disk.patch). All but the first had one thread for the core and its sockets.

| Variant, with the disk | Highest rate, M/s | At 1 M/s: p99, ms | Longest wait, ms |
|---|---|---|---|
| Version 0.1.0, 4 threads | 2.20 | 32.1 | 57.5 |
| A log of 64 MiB | 1.71 | 17.7 | 25.3 |
| **A log of 256 MiB** | 2.45 | 6.7 | 19.7 |
| and one sync for a whole checkpoint, not one every 2 MiB | 2.29 | 17.7 | 30.6 |
| and `sync_file_range` in place of those syncs | 1.97 | 5.3 | 15.1 |
| and the log by `O_DIRECT` | 2.32 | 6.5 | 17.8 |
| and no huge pages | 2.25 | 8.5 | 24.2 |
| and a thread that touches memory ahead | 2.52 | 5.9 | 27.7 |

The one large sync was indeed the stall. The log's length matters most, since every checkpoint writes every page in use. `O_DIRECT` and `sync_file_range`
gained nothing beyond the noise, and were dropped.

**One thread was a wrong guess.** We expected large runs to make the sockets' cost small. With `--memory` that thread reached 2.6 M/s, where version 0.1.0 had 8.7 on four, and it
spent 55% of its time in the kernel. So sockets and TLS got threads of their own. Waking a thread costs about as much as a small request, so a socket's thread that finds
the core idle runs it.

**Dropping the thread that touches memory ahead was another.** On a second machine the p99 at 1 M/s was 43 ms. Timing the core's steps, on a busy third, showed over
28 of 6 to 9 ms in one run, each the first touch of a huge page. With the thread back there were 2.

| As shipped, on all 32 cores; three runs | Highest rate, M/s | At 1 M/s: p99, ms | Longest wait, ms |
|---|---|---|---|
| With the disk | 3.0 to 3.4 | 10, 13, 31 | 37 to 60 |
| `--memory` | 4.3 to 4.6 | | |

So with the disk a stripe carries about half as much again as version 0.1.0, and **with `--memory` half as much**: its writes are now logged, and carried out one at a time.
Every run also had a longest wait of 37 to 94 ms. [server-pace.md](server-pace.md) follows both up.

Earlier, a profile showed a third of the core's time going down the tree to a page. A table of shortcuts, and prefetching a whole run, took most of that away.

## Old disks

A mark beside the file replaced the witnesses, the history of starts and their messages. It needs no client to be alive, and it is written after every flush, unsynced,
because a mark that lags is harmless. At first it was weaker in one case: when file and mark went back together, and newcomers took the old disk past the index that a returning
client saw, that client no longer noticed. An old disk uses its terms again too, so each term now has a random name, the state keeps the last 256, and a client
brings the name with the index. With no such client nothing can notice, and mirrors miss none.
