# Entering in one round trip

## The problem

Two rounds of tuning ([word-batching.md](word-batching.md)) left the 32-machine target missed by a factor of three. Each of
2,048 workers gets a request every 20 ms, and an append of three round trips took 10, so most of the p99 was queueing. The
count of trips was wrong in a second way that we had not seen. At 100,000 a second each domain is asked for 24 times a second
and is taken for two trips, so about one request in seven met another. By our count that request took seven trips, and the 1% that met a
splitter which nobody won took about fourteen.

## Options

| Option | Verdict |
|---|---|
| Write my slot and read every other in one run | One trip, but 4 KB for each acquire at 64 peers, and it grows. Not built |
| Return from an append before its release has finished | The commit needs an answer anyway, so it saves nothing |
| Run the splitter without its one branch | Built |

The splitter waits in the middle only to decide whether to shut the door. But shutting a shut door does no harm. Sent as one
run, the splitter also takes a fraction of a microsecond at the server where it took a round trip, so two claims hardly ever
interleave. Three things had to give way:

- **The slot cannot name the epoch,** which is not known yet. So it says `dashing`, meaning any. A dead life's flag would then
  mean "died inside" for ever, so it expires with that life's sweep.
- **A loser's shut lands on a holder's door,** which used to double as the next open sign. A release now writes the door,
  in the run that it sends anyway.
- **The cursor's slot cannot be read ahead,** since the cursor is in the record. With a ring in 7% of grants and a round of 64
  releases after each, the cursor would never rest, and every release would be two trips again. So a release that has been rung
  for reads all the slots, and ends the round at once. And a loser dashes a second time before it rings, by when the holder has
  mostly gone. Only 2.4% of calls announced themselves.

## What we got wrong

The first draft read the record after shutting the door, to have it as fresh as possible. That gives two owners. A holder
that came in the old way has left the next open sign on the door; a dasher reads it and shuts it; the holder writes it again and
frees the record; the dasher reads that record and enters, with the door open behind it. We found it twice on paper before any
code ran, and the model keeps it as a mutation. Reading a line and overwriting it in one run needed a new call, `read_later`,
because a store replaces what a load would see.

A live `dashing` slot stops a repair, and unlike a claim it is written without a look. Callers spinning on `try_lock` would have
kept a dead holder's domain stuck for good. So a peer dashes blind only if its last call on that domain succeeded.

## What it gave

32 machines of 2 cores, taken as they came, 4 servers with `--memory`, 102,000 a second for 8 s. The network was set to a round
trip of 2 ms, and under this load TCP measured 2.6 to 3.3.

| In the order run | Median append, ms | Its p99 | p99 wait, ms | Repairs |
|---|---|---|---|---|
| Dash | 8.1 | 34 | 88 | 322 |
| Before | 11.2 | 66 | 275 | 9,408 |
| Dash | 8.1 | 31 | 116 | 292 |

Later runs of the same load gave 43 to 192 ms, following the time that hosts stole from one or two machines.

An append's first trip waits for its link's batch, half a round trip on average. We tried again to send sooner, now that there
are fewer trips. It lost again, in two alternating rounds, because the servers' tunnels are limited by packets:

| A second batch may leave after | Round trip, ms | p99 wait, ms |
|---|---|---|
| The answer to the first | 2.8 to 3.5 | 157, 59 |
| 0.6 of a round trip | To 5.2 | 289, 182 |
| A third of one | To 5.3 | 346, 183 |

More servers help a little, since links then fall idle: 192 and 145 ms with 4, 64 and 82 with 8, and 54 and 136 with 16, run in
turn.

## The machines, again

On the finished code the first ten runs gave 0.3 to 3.9 s, no better than before the dash. Hosts were stealing up to half
of some machines' time. We also found our own script polling stripe 0's machine hard enough to fill its cores, the very mistake
of the last attempt; mending that did not rescue those runs. Twenty minutes later, on machines picked by a probe, six runs with 8
servers gave 42 to 88 ms. [word-cpu.md](word-cpu.md#on-32-machines) has them all. The target is met where a round trip
really takes 2 ms, with little room for a host that takes a machine's cores away.

## The hot domain

The dash does nothing for a domain with a queue, and one run looked worse than before. An heir learnt of its grant in one trip,
read the slots in a second and wrote the record in a third. Reading slots ahead in a waiter's looks had been tried and taken out,
because the record could be newer than the slots. `read_later` fixes their order, and an heir found by the cursor knows where
the cursor will stand: just past itself.

| Zipf 0.99, one run each | p99 wait at 2,000 a second, ms | At 3,500 | Most appends a second |
|---|---|---|---|
| Before | 293 | 490 | 11,500 |
| Dash | 264 | 707 | 12,200 |
| Dash, and 8 slots with each look | 83 | 208 | 15,500 |

The aim of 400,000 a second at Zipf 0.99 stays far away. The hottest domain gets 10.8% of the appends, and a hand-over takes
one and a half round trips at best. Threads of a peer share a grant, so under overload the batches grow, but every wait is then a
round of 64 hand-overs. A p99 of 100 ms would need a hand-over in 1.5 ms, less than one round trip. It would take a holder that
appends other peers' rows for them, which is another design.
