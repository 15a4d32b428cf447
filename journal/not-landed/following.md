# What was added to following.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The idle follower
At first an idle follower of 4,096 took 9% of a core on the shim, 12% on `direct` and 5% through a server, against a target of 2%. We had guessed 40 to 100 ns for a record.
It is about 330, since each lies on a page of its own and must really be fetched. So a look takes 1.3 ms with cold caches, and no tuning of it would do.

Each stripe now has a bell. We first meant a writer to ring it every 10 ms, but it need only say that rows are being written at all. A follower that hears it reads every record for the next second, so one ring in 400 ms is enough.
That costs a writer a read of the clock for each commit. The heartbeat could have rung it for nothing, but a peer with a long lease beats too rarely.
The bell decides nothing. An idle follower still reads every record four times a second, and once more before a call times out. It now takes 1.1, 1.1 and 1.8% (one run each, on a busy machine, with one stripe).

## What is missed
The p99 on memory under load is 1.4 ms at a quarter of the headline rate, against a target of 1 ms. That needs a list of the columns that have grown. Stewards could publish one, but at the headline load on memory the locks' holders commit the rows,
and each would pay a further write for every row, followed or not.
