# Explicit batches, and one argument that says how to wait

## The problem

The next append path commits rows in passes: one peer reads and writes thousands of small ranges at a time, with up to 16 passes in flight on one ordered stream. A review of the word client
found that `Fabric` cannot say that.

- A pass had to be spelled as single stores, invalidations and loads, from which `WordFabric` guessed the batch again. That cost 1,665 instructions an access, much of it to find the calling thread's state and to index its cache.
- There was no handle for work in flight. `complete()` waits for all of it, and a second run waits for a quarter of a round trip, or on loopback for the first one's answer.
- Seven scopes on the thread decide how a wait ends, so nobody could tell from a call how long it may block.

## The design

`AccessBatch` holds the accesses and their buffers, `BatchStream::post` gives a `BatchTicket`, and the ticket waits by a `WaitPolicy`. [The manual](../docs/batches.md) has an example. The wire format is as it was.

The client now has three parts. `StripeLink` is the ordered stream, and knows nothing of the calling thread. `WordBatchStream` encodes a batch into runs and posts them there. `WordFabric` is the lock's adapter
over the same links: it adds single accesses to a shared run, and `wait_in_call` turns the thread's deadline and scopes into waits. `LifeLinks` has what both need, the links of one life and their common end.

| Question | Choice | What lost, and why |
|---|---|---|
| Where does it hang? | One virtual on `Fabric`, which is null by default, and then a stream of loads and stores stands in | `post` and `wait` as virtuals with a default. `fabric.hpp`, which reaches 560 files, would include the batch, and each later change to a batch would rebuild them all |
| When does a wait end? | At the first of stop, silence and deadline | The lock's rule, under which a deadline counts only once the server is also silent. A caller that ticks every 250 µs needs a deadline that is one. The lock's rule is built on top |
| Where do reads land? | In a buffer that the batch shares with its posting | In the caller's own spans. After a wait has given up, the link would write to memory that may be gone |
| Is there an order within a batch? | Only across `fence()` | Between all accesses. Memory would pay a fence for each, and neighbouring ranges could not be joined on the wire |
| Is a batch gathered with others? | No, it leaves at once | The pacing of single accesses. On loopback it allows one run in flight |
| How does a stop wake a waiter? | It adds to the word that the waiter sleeps on | A bare wake, as `Interruption` does. It is missed if it comes just as the thread lies down, for up to a second |
| How does a batch follow another stream's? | The first wakes the second's link when it ends | The 2 ms poll that held-back stores use |
| How is a full disk met? | By `reserve`, before the post | Asking inside `post`, as `store` does. Then a post could wait |

None of the losing options was built.

**The lock does not build an `AccessBatch`.** The review asked for that. But the lock relies on three things that a private batch lacks: accesses of many threads share one packet, heartbeats carry the stores of a thread
that went idle, and a read is pinned after it was queued if a write follows. Each needs the run to stay open on the link. So the two share the link, the queue, the encoding and the wait, and differ in who fills the run.

There is a side stream for each stripe because replies come in order, and the new path has reads that must not wait behind durable writes. It costs nothing on the network until it is used. Its id is the main stream's, inverted, so that
it draws no random number, and every seed of the simulator gives the run that it gave before.

## Before and after

In the simulator, with two stripes of three mirrors 2 ms apart, every figure is the same before and after, to the microsecond. The counts are the calling thread's.

| Call | Accesses | Round trips | ms |
|---|---:|---:|---:|
| Open | 2 | 5 | 291.970 |
| Create a domain | 72 | 19 | 90.360 |
| Lock | 7 | 1 | 4.501 |
| Unlock | 4 | 2 | 8.785 |
| Append 64 bytes | 12 | 2 | 9.608 |
| Append 64 KiB | 1,035 | 2 | 9.661 |
| Submit and wait, which a task carries out | | | 9.137 |
| Bounds | 8 | 5 | 21.069 |

`fablock-search swarm --mix servers --runs 150 --calls 300`, with 44,752 acquires and 1,022 faults, prints the same counts of every branch, byte for byte. `fablock-link-costs` was tried first, and gave no comparison: it takes over 20 GB, before as after.

`bench/word/count-instructions` counts the client's own instructions in all of its threads. These are the ranges of three runs, on loopback:

| Call | Before | After |
|---|---:|---:|
| A write and a read | 10,378-10,501 | 10,316-10,454 |
| A lock and its unlock | 36,578-37,044 | 36,296-36,722 |
| An append | 9,029-9,191 | 8,967-9,115 |
| 500 writes and 500 reads of 8 to 200 bytes, as single accesses | 1,665,000 | 1,634,000 |
| The same as a batch, with 16 in flight | | 446,000 |

So a batch costs 446 instructions an access, 3.7 times fewer, with the copying of its bytes. It allocates for each run of up to 256 KiB, and not for each access. The other differences are within the noise, but for 2% on single accesses.
In virtual time, 16 batches on one stream take one round trip, and 16 that alternate between two stripes, each following the last, take 16.

One suite runs over the mapping, `direct`, the simulator and word servers, with cuts and broken connections on real sockets and in the simulator. Five rules were removed in turn, and a test noticed each: waking a follower,
following at all, not waiting for one's own stream, the judgement of room, and refreshing a line that is written in part.

## What is not there

- A batch has no pinned read and no discard. A read may see later writes of its own stream.
- There is no wait for the first of several tickets. A caller with many stripes polls them.
- On memory `post` does the work on the calling thread, so nothing overlaps.
- The lock's seven scopes remain. Only new code is free of them.

## Names

`Lull` is now `SilenceTimer`, and `Forbearance` is `ToleratedSilence`. The client's `Link`, `Stream`, `Request`, `Ticket`, `Route`, `Caller` and `Call` shared their names with other types or ideas, and are `StripeLink`, `RequestQueue`,
`LinkRequest`, `RequestTicket`, `Endpoint`, `CallerState` and `CallState`. The batch is `AccessBatch` because datasets have a `Batch`.
