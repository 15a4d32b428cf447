# A word client that outlives its connections

## The problem

The first client sent a run that wrote only once. If its connection broke before the answer, the write was in doubt and the life ended: an orderly
restart of a server killed 24 of 90 idle holders. With mirrors, every failover would have done the same. The client also called Asio directly,
so the simulator could only imitate it.

## Sending a run again

A resent run must not write twice, and a dash, which reads the door and then shuts it, must not see its own write.

| Option | Why not |
|---|---|
| Keep every run's whole answer until the client confirms it | One run carries all the tasks' work, so a 64-byte dash would put 256 KiB of mailbox reads in the log of three mirrors |
| A flag on the run that says its reads may be answered later | The same, whenever any one task dashes |
| **A kind of read that is pinned** | Chosen. `Fabric` already lets any other read be answered late, as a prefetcher would |

At first every `read_later` was pinned. But a waiter uses it for each look, to have the record before the slots, so every look was logged and synced. Now
the read goes out plain, and a later write of its caller flips two bits in the queued run. If the run has left by then, the write waits for its answer.

## Finding the leader

A machine that is destroyed sends no reset. Giving up a connection after 100 ms would find the new leader, but on a slow disk it would also send
every run again to a server that was already behind. So the server says "working" while it owes a reply, and a silent one keeps its connection while the client
asks the others. Whichever speaks first wins. The same rule replaces a connection that a proxy has forgotten, and passes over a silent address.
In the simulator, 2 ms apart, a write to a cut-off leader is answered within 25 ms of the election, in each of 20 seeds.

## What the fault search found

It now runs the real client and servers, and strikes the servers too. A server's fault must end no life.

| Found | Fix |
|---|---|
| A peer that joined just after a restart accused those that were still reconnecting | The welcome says how long they may still be looking |
| With one stripe stalled, each accusation held a heartbeat for 5 ms, and peers with short leases then accused each other | A heartbeat waits four round trips at most, and not at all for a stripe that is already late |
| A redirect from the leader that a link knew did not end that leader's 30 ms head start | Any answer but a welcome ends it |

## Large rows

Two options: a third connection for bulk, or a limit on what bulk keeps under way. A third connection needs waits to keep a caller's order
between the two, and the server's one log would still put the large write ahead. So only the limit was built.

## Figures

`fablock-client-cost`, over loopback with a secret and `--memory`, on an idle 32-core AMD EPYC virtual machine. Medians of three runs of a second.
"Before" is `92580c9` and "after" is `78dc79b`, each with its own server. Processor time is the client's, kernel and encryption included.

| | Before | After |
|---|---|---|
| An access of 8 to 200 bytes, in batches of 1,000 | 0.49 us | 0.26 us |
| A write and a read by one thread | 8,400/s | 6,000/s |
| The same by 32 threads / 32 tasks | 67,000/s | 57,000/s / 156,000/s |
| The same by 512 threads / 512 tasks | 133,000/s | 120,000/s / 720,000/s |
| The same by one thread beside two writers of 256 MiB rows: median, p99 | 33 ms, 61 ms | 0.47 ms, 3.9 ms |
| What those writers moved | 346 MB/s | 232 MB/s |

The aim for an access was 0.15 us. In a profile half of the 0.26 is the client's own code, a quarter of it all in the table of fetched words. The C library takes
19%, the kernel 15% and AES 15%. Without a secret, a busy machine gave 0.12 to 0.22 us. One caller became slower, and we did not separate the client's share of that
from the new server's, which logs even with `--memory`.
