# What a server pays whatever a row holds

## The problem

[On separate machines](where-the-time-goes.md) a row cost the twelve servers about 16 µs together, and the large load needs 6. They were nearly as full at 1 M rows a second as at 4.
A packet costs about 50 µs of a core there, and a KiB of memory that is touched for the first time costs 2 µs. So the costs that matter are packets, wake-ups and fresh pages, and not the rows' bytes.

**Every time below that is not marked as a trial's is from a crowded machine,** with 32 cores at a load average of 50 to 120. Counts are sound there, and processor times are good to about a tenth. Waits mean nothing.
Runs with 128 peers or more collapsed on it, before and after these changes, so the large load's own counts were not repeated. The trials were rough patches, measured earlier on quiet machines.

## Packets

| Change | Measured by itself |
|---|---|
| A relay waits for its busy peers | A trial: 1,455 packets a second became 861, with a floor of 750 |
| A server answers a relay's lanes together | A trial: a leader's 7,400 packets a second became 5,000 |
| Both, as built. 64 peers on 8 relays, at a tick of 4 ms | 1,491 packets a second in and 1,492 out, which is 186 for a relay that has 250 ticks |
| Heartbeats and routine questions ride with the next pass | A trial: 6,500 packets a second became 4,000 |
| A stripe's two routine questions share a packet | 9.4 packets a second for each peer and stripe became 5.4. A third of those are bare acknowledgements |

The trial's relay waited for every lane that had spoken within 70 ms. Under a light load that would have made nearly every row wait 3.5 ms for neighbours that had nothing to send.

| When a relay waits | Verdict |
|---|---|
| Never, but for the spacing between packets, as it was | The first peer's request leaves alone, so a tick takes two packets |
| Whenever another lane has lately spoken | It slows a light load, by reasoning |
| When the peers tell it that they share a grid | It needs a word between them, and the relay knows nothing of their bytes |
| **While its bursts have had more than three lanes** | Chosen. With so many lanes in a window, a row nearly always waited for the spacing anyway |

The trial's server kept a debt for a lane that got no answer, as the last message of a handshake does not. Every later packet would then have waited 3 ms. Now a packet that leaves ends all waiting.
A lane that has brought 64 KiB is not awaited either, since it may be waiting for credit.

Only a pass of 8 KiB or more starts a ride, so a light load never meets one. The trial also kept a busy stripe's entries 1 ms apart. That was left out: a crowd's steward now makes a pass every 1 to 3 ms anyway,
and the rule would have slowed a lone writer of large rows.

## Storage

The load was `fablock-passes`, changed to frames of 80 random bytes and a pass every 3 ms. It sent 600,000 rows a second for 2,048 columns to a lone server with a log of 512 MiB, in runs of 7 to 9 s.
The times are µs for a row. They leave out the thread that touches fresh pages, which took 0.03 to 0.15 at random in every variant.

| Each row adds to those above it | All threads | Checkpoints | Page faults a second |
|---|---|---|---|
| The release | 1.06, 1.09, 1.03 | 0.20, 0.20, 0.18 | 4,500 to 5,000 |
| Direct writes, a heap that keeps some memory, fewer copies, and few tries of LZ4 | 0.99, 0.91, 0.91, 0.96 | 0.17, 0.16, 0.15, 0.16 | 2,200 to 3,100 |
| Lines are fetched 12 accesses ahead, and the log's thread runs the core | 0.82, 0.85 | 0.15, 0.15 | 2,700, 3,600 |

The changes within a row were not timed apart. In the profile, copies fell from 13.7% to 8.5%, and the writing and fetching of lines from 20.6% to 17.6%.

- **Direct writes** were [rejected twice before](one-disk.md), on machines where the kernel's cache was cheap. We take them now for the fresh page that each cached one costs, which this machine cannot show. Stretches under 64 KiB stay in the cache,
  since each direct write waits for the disk alone. On ext4 it also keeps the log out of the file meanwhile, so none is longer than 256 KiB. Asynchronous writes would end both limits, and were not tried.
- **The heap** was trimmed each second, and then faulted in again. A trial trimmed once a minute, which cut 900 faults a second to 130, but would let a mirror [outgrow its memory](bugs/mirror-outgrows-its-gigabyte.md) for that long. Now it is trimmed when more than 8 to 64 MiB lie unused.
- **Volatile lines** took a fault for each 4 KiB of rows until every sender had been round its ring. They now come from the pool of warm pages. At 50,000 rows a second a leader's faults fell from about 1,100 a second to 49, though dense rows and small answers landed between those two runs.
- **TLS** reads and writes the connection's own buffers, which spares two copies and two clearings of each byte. With 32 peers, where fixed costs hide it, a leader showed no gain.
- **A page that was changed short of its end** is passed over four more times before it is evicted, since its load would stop the stripe. That was not measured.

## What the machines then showed

Their first run with most of this had two surprises.

**Touching fresh pages still took 0.15 cores of each server.** The pool stops growing only after its first checkpoints, which is most of a benchmark and all of a cold start's backlog. A stripe that is made for many columns now readies about 1 GiB at leisure, once it uses 64 MiB.
That moves the cost ahead of the load and does not remove it. Readying it at the start would have cost every small test and idle stripe a gigabyte.

**The logs were short.** A file sized its log as if all twelve stripes shared its disk, though each machine has three. By calculation that gave 170 to 260 MiB, and a checkpoint every 3 or 4 s, each with a scattered write for most columns.
A mirror now counts the stripes that its cluster puts on its own host. The price is a first start that writes four times as many zeros. Neither change has been timed on the machines.
Before them, with short frames and fixed leaders at 3 M rows a second, a row cost the servers 9.1 µs, and a mirror's disk 195 bytes. **So the aims of 6 µs and 190 bytes were both missed.** A leader had 13,000 packets a second.

## Cold reads

| Option | Verdict |
|---|---|
| Load a few pages in each turn, as it was | One slow read stops the stripe. In a trial with much data, a copy cost a leader its lead |
| Workers load and check pages, and the core takes them in | A trial, which raised a copy from 70 to 190 MB/s. A page may change or be evicted on its way, so it needs rules on which safety rests |
| **A worker reads the pages into the kernel's cache, and the core then loads them as before** | Chosen. It can only be late, and never wrong. The core still copies and checks each page, 64 in a turn |

It was tested on a disk in memory that counts the loop's misses, and was not timed. Three kinds of load still wait on the core: a write to an evicted page, a steward's read, and the directories that a copy passes.

## Not done

| Idea | Why not |
|---|---|
| A steward shows its parent a random token, and their connection has no TLS | A trial saved 0.08 of a leader's 1.49 cores. It adds a second way to be let in, which shared memory between the two would make needless |
| One thread for all trunks | A trial saved 0.1 core once. But that thread would be about two thirds full on the hottest stripe, by calculation, on machines that lose half their time. `--threads 1` gives it |
| Heartbeats through the relay | A paused relay would cost its whole host their lives. So stripe 0 still gets about 12 exchanges a second from each of 256 peers |
| A request that allocates nothing | No row allocates, but each request still does, a few times, and so does each entry. `malloc` and `free` are about 3% of a leader |

A leader's profile is now flat. Wake-ups and the kernel's locks are a fifth of it, TLS a seventh, and no function of ours takes over 3.5%. What is left needs fewer requests and fewer threads, and not cheaper ones.

## Tests

No existing test was changed or deleted. The simulator's disk can now pretend to have a cache, which only the new tests of cold reads use. Its loops have a third worker, which the searches never reach, since their disks never make a read wait.
