# Why a sweep was late between machines

## The problem

Over loopback, with 2 ms round trips, one victim's 4,096 domains were free in under 110 ms. On separate machines, behind a
loaded durable server, the audit's snapshots at 240 ms found them all free in only 10 of 16 runs.

My guess was volume: a repair reads every slot, and the server's network goes through one thread. That was mostly wrong.

## How I looked

One durable server of 8 cores with two stripes, 64 seats and `dead_after` of 500 ms. Five machines of 2 cores ran the audit's
load, 2 ms away. The machines lost no time to their hosts that day and the miss did not appear, so I put three busy loops on
every two cores. Snapshots then showed 4,047 to 4,076 free. A temporary trace in each survivor noted when it heard of the death,
and each batch that it began and ended.

| What the trace showed | Cause |
|---|---|
| Nothing at all happened for the first 90 to 140 ms | `fablock revoke` told nobody. A watcher asked the control plane only after a sixth of `dead_after`, which is 83 ms here |
| 4,576 to 9,075 repairs were tried for 4,096 domains | The baton's holder went over the shares of slower survivors while they were repairing them, and read every slot twice more. That came just when the server was slow |

The first was a plain breach of promise 4, and no matter of load. With `dead_after` at 5 s the audit then measured 833 ms on
every back end, and 1,667 ms with the victim's neighbours paused. Two things had hidden it. The simulator's helper for
revoking rang the roster bell itself. And in the audit's load, commands join all the time, and each rings: with them the idle
machines were done in 140 ms, and without them no domain was free at 101 ms and all were at 182.

One more wrong guess: the traces had stalls of about 200 ms, which I took for TCP's retransmission timer. They were the
snapshot's own freezing of the server.

## Options

| Option | Result |
|---|---|
| **`fablock revoke` rings, and a watcher asks after 30 ms at most** | Built. The ring makes the usual case quick, and the cap keeps the promise when the revoker dies. The cost is a question to the control plane at each beat while a link stalls for over 30 ms |
| **A look reads the slot that the door or the claim names** | Built. A repairer signs both, so one line tells that a live peer is on it. The sign is only a hint: if it is wrong the sweepers meet, as before |
| Put off the baton's pass, or give it to the last to finish | Not built. It trades duplicate work for a longer wait whenever a survivor is paused, which is the case that the pass is for |
| A repair with no scan: the winner signs the door, and repairers run a splitter | Not built. It removes the 64 bytes for each peer and domain, but adds a write to every acquire and a second proof of I6. It pays only past the brief's scale |
| Revoke a repairer early if it stalls | Not built. A healthy peer would lose its locks over one lost packet, and on the direct back end be killed |

## Figures

Milliseconds from stopping the holder, so they include `fablock revoke`. With the busy loops and about 25 clients:

| | First survivors heard | Last repair, each run |
|---|---|---|
| Before | 90 to 140 | 209, 194, 211, 411, 190 |
| After | 20 to 79 | 274 (the command took 63 of them), 156, 207, 192, 146; later 142, 133, 145, 111 |

After the change, with 60 peers and no busy loops, the last repair came at 99, 102, 93 and 83 ms. With the server's link capped at
1 Gbit/s it came at 215, 204, 207 and 183 ms. That is the wire: a line for each peer and domain is about 19 MB with its framing. So
volume is the next limit after all, and more servers divide it.

## Sweepers still met

I had counted repairs in a handful of traces, and thought the duplicates gone. The audit compared each domain's epochs instead. In 14
of 16 sweeps, 18 to 752 domains had been repaired two to four times, and one of 36 sweeps after a cut-off took 254 ms.

A look is three round trips old when its repair begins, and a slower survivor can sign in between. The later repairer then shuts a door
that the earlier has just opened. The dead life's dash names no epoch, so behind a shut door the domain looks abandoned again.

The batch already read each record once more before it began. Over a network it now reads the sign in the same round trip, and leaves a
domain that another repairer has signed since the look. Only a *changed* sign counts, so a dead repairer's costs one retry.

| | Before | After |
|---|---|---|
| Loopback, 24 survivors on 6 cores: sweeps with a repeat | 6 of 24 | 0 of 24 |
| Machines: most domains repaired again in a sweep | 752 | 210, and some in 29 of 48 sweeps |
| Machines: slowest sweep | 254 ms | 188 ms |

What is left is two batches that start within one round trip, which no read can show. It costs time only, and we left it.

These machines lost no time to their hosts, and those of the first misses lost 5 to 22%. Only the runs beside busy loops, above, speak
for such machines.
