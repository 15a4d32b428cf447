# As few socket threads as keep up

At the headline load through twelve mirrors, the servers took about 10 cores and the peers 11. These are the servers' threads on a 32-core AMD EPYC virtual machine that ran nothing else, in cores. Each row is one run of 5 s, with a steal of 0.1 to 0.2%.

| Variant | Sockets | Core | Mirrors' links | Logs | All processes, µs a row | Of which the peers | p50, p99 in ms |
|---|---|---|---|---|---|---|---|
| Eight socket threads in each server, as it was | 4.3 | 2.4 | 1.2 | 1.5 | 58.8 | 28.4 | 11.0, 25 |
| The log by `O_DIRECT` | 4.5 | 2.6 | 1.2 | 1.6 | 57.9 | 28.4 | 10.4, 21 |
| The log's thread runs the core after a sync | 4.6 | 2.1 | 1.3 | 1.8 | 58.2 | 28.6 | 9.9, 16 |
| At least 1 ms between entries, not 0.3 | 4.5 | 2.3 | 1.2 | 1.5 | 57.4 | 28.0 | 9.1, 15 |
| Two socket threads | 3.7 | 2.2 | 1.4 | 1.7 | 55.1 | 27.7 | 9.4, 19 |
| One, with the three changes above | 3.1 | 0.8 | 1.5 | 1.9 | 46.9 | 23.5 | 7.3, 13 |

The first run also paid a core for memory that its machine had never touched. We had expected the small syncs to matter most, and none of the three changes to them showed in processor time. Two are in [log-syncs.patch](../bench/alternatives/log-syncs.patch).

With eight threads nearly every packet wakes one, and the sender pays for that too. Threads also meet at the core, and the loser's request then goes to the core's own thread and back, which is two more wake-ups.
One thread finds several packets ready each time, and has the core to itself.

But [one thread was a wrong guess before](server-store.md): it halved a stripe's highest rate. And it is already 78% busy at the headline load. So the number follows the load, and connections move between threads as they begin a read.

| Signal to add threads | Verdict |
|---|---|
| The number of connections | 64 peers can need one thread or four |
| The thread's processor time alone | A virtual machine that loses a quarter of its time never shows a full thread |
| How late its timer runs, alone | It cannot tell when fewer would do, so it would have to try, and overload a thread every second |
| **Either of those to double, and both to halve** | Chosen. It takes 150 ms to double |

In a later sitting, with other changes to the senders, the chosen rule gave 52.9 µs a row, with 3.0 cores for sockets and 1.6 for the core, at a steal of 1.9%. With the first two changes to the log it gave 49.8, and a p99 of 14 ms.
So it gets most of the gain of one thread. A stripe's highest rate under `fablock-scatter` was not measured again.

A profile after the change is flat. Nearly half of the socket thread is `sendto`, which on loopback includes the delivery, and three quarters of the log's thread is its one write. What is left needs fewer packets.
