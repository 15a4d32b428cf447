# Where a server's time went

Unless stated, figures are from loopback on a 32-core AMD EPYC virtual machine with ext4, which other programs were using. Each is one run, and runs differ by 20%.

## The longest wait

`fablock-scatter` always had a longest wait of 37 to 94 ms. We printed every wait over 25 ms, and every slow step of the server.

- Most were batch 0: the benchmark timed each client's connecting while 64 processes started. It now connects first.
- With `--memory`, a checkpoint's first sync wrote 85 MB of log that had never been synced, and a log write waited 22 ms behind it.
- On disk, each 2 MiB of a checkpoint held up the log's sync by 7 to 17 ms. Scattered pages are new blocks, so both wait for one commit of the file system's journal.

On separate machines the last was far worse. At 400,000 rows a second on 4 stripes, a log of 24 MB/s caused 138 MB/s of scattered writes, and the round trip's median
went from 7.5 to 14 ms and its p99 from 18 to 40. Each checkpoint rewrites every mailbox page, and any discard forced one within a second.

| Change | Why |
|---|---|
| Begin at 48% of the log, not 33%. After a discard, wait 1 ms for each changed page | Fewer rewrites. Erasing is as prompt as before on a quiet stripe |
| Pieces of 256 KiB by `sync_file_range`, paced by the log's growth | No burst, and no further flushes of the device |
| Each mirror's thresholds differ by 11% | They all began at the same entry, so a majority never hid a stall. With the next section's changes, p99 at 100,000 rows/s fell from 48 to 26 ms |

A low priority for the checkpoint's thread was not tried: it holds the inode's lock, which the log needs.

**Small pieces alone were a mistake past capacity.** They reach about 130 MB/s. Beyond that the log filled, writers stood still for a second, and the leader handed over to a
mirror that was as busy. Now pieces grow to 4 MiB as the checkpoint falls behind, each piece earns the writers room (`checkpoint_pace.hpp`), and only a mirror that has been calm for 2 s
takes over. A lone server on disk then gave 7.9 M accesses/s in batches of 800, and 8.4 M/s in batches ten times as large.

On an idle machine of the same kind, three runs at 1 M accesses/s on disk then had a p99 of 3.8 to 4.4 ms, where it had been 10 to 31. **The longest wait was still 52 to 56 ms.** A stall of the server
for that long would have held up 250 batches and shown in the p99, so it strikes only some clients. Where we could trace it, on a crowded machine, such waits fell in a client's second and third batches. We did not find its cause.

## Processor time

A third of the core's time was cache misses that the code prefetched. The program had no prefetch instruction: GCC takes a function that only prefetches for one with no effect.
With that mended, holes remembered, and no allocation for a message, `--memory` went from 3.7-4.3 to 5.4-6.5 M accesses/s. The idle machine gave only 4.4 to 5.0, and 3.2 to 3.4 on disk, with no run of the old code beside it. Version 0.1.0 had 8.7 on four threads over a mapped
file. Matching that needs reads off the core's thread, which was not built.

Under `submit`, a leader's time follows runs and not rows. With TLS, 32 peers and three mirrors, it used 2.2 cores at 100,000 rows a second, and 2.2 at 594,000. Over half is the kernel
sending and waking threads. So entries leave four times in a commit's time and not every 200 us, a follower answers once for an entry and its round, and both mirrors of a pair use one connection.

On separate machines, 64 peers opening at once kept a stripe down for minutes. Handshakes shared the sockets' threads with the mirrors' heartbeats, and clients gave up calls that the server
went on answering. Handshakes now have a thread, which skips such calls, and the leader's connections to its mirrors have another.

`lock` by 64 peers on one domain makes 1,640 to 1,680 grants a second there. The simulator shows 1.9 round trips for each, and a real one takes about 250 us, over the three threads that it wakes.
On the crowded machine, spinning for the answer gave 2,290 against 2,170 to 2,330. Fewer looks, with one thread for the sockets, gave 2,500 against 1,680. Neither reached 3,000, and neither was kept.

## Calls over slow links

`fablock-link-costs`, in the simulator: 12 stripes of three mirrors, 2 ms apart. A read takes two round trips there, since the leader confirms it.

| Call | Before, ms | After | Cause |
|---|---:|---:|---|
| `read_all`, 16 columns | 686 | 310 | It read them in turn. The locks are still taken in turn |
| Closing a table | 249 | 53 | It looked at each stripe's mailboxes in turn |
| `truncate_all`, 16 columns | 474 | 474 | About six trips for each column, under its lock |
| `Table::open` | 139 | 139 | 50 ms is the wait for others to notice a joiner, and most of the rest is five connections in turn |

Sending a link's first run behind its attach would save about 16 ms of the last, and would put a write ahead of the check for an old disk. It was not built.
