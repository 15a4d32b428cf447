# Shared holds

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

A peek serves a short read of a domain. A long scan, or a read of anything outside the region, could only take the lock alone, so 32 readers got less done than one.
A design had model-checked the core: a reader writes its own slot and reads the door, and a writer shuts the door and reads every slot. It left out threads, offices, fences and speed.

## What it gains

`fablock-raw-costs` on real processes, on the shim with the `serial` profile, for 0.3 s a run. The machine had 32 cores and other work at a lower priority. Each hold reads 64 bytes and checks them.

| Holds a second, three runs in turn | One process | 32 processes |
|---|---|---|
| Exclusive | 191,000, 189,000, 192,000 | 146,000, 140,000, 155,000 |
| Shared | 191,000, 185,000, 186,000 | 4,575,000, 4,766,000, 4,783,000 |

That is 24 to 26 times one reader. With writers among the 32, one run each of the dictionary gave 634,000 calls a second against 108,000 at 1% updates, and 180,000 against 115,000 at 5%.
Threads of one process scale badly with holds this short, since they share one slot: 4 took 247,000 and 32 took 369,000.

A domain that is never shared makes the same accesses as before. In the simulator's headline load the p99 of a commit was 13.60 µs before and 13.44 after, and 10.43 and 10.34 with the `overlapped` profile. That is one seed, and other changes lie between the two.

## Decisions

The alternatives were rejected by argument. None was built, so no part's gain was measured alone.

| Decision | Why | The other way |
|---|---|---|
| A reader that is turned away polls before it queues | Its ring would turn away every later reader, and each of those would ring too. 32 readers that start together on an unshared domain would never leave the queue | The design queued at once, and so had the bound N from the call. Ours is N from the announcement, which comes within 2N grants |
| A release that leaves the record shared finishes the cursor's round | On memory the cursor moves one seat at each grant, and readers enter only once it rests | To reset the cursor and let queued readers in together would let a slow one miss every opening |
| Readers do not keep their peer's gate. Whichever thread has the gate clears the slot | With the gate kept, a second thread that had met a writer would wait for the first's whole hold, even after that writer had given up. The peer's sweeper could not repair the domain either | A mutex around the slot would cost every exclusive lock |
| A second thread looks first, and counts itself afterwards | If it counted itself first, threads that keep trying could keep the count above zero, and starve a writer. The model shows that it must then see that the slot was not cleared meanwhile | |
| A waiting writer's slot says so | It may wait for hours as the lock's holder, and killing it should not make the domain dirty. A repairer must then read that slot again after the revocation, or it could call a real death clean | The design allowed that false alarm |
| A shared guard is a `Guard`, with a `Holding` of its own | Fences, ties, loss notices, forks, Python, C and `run` need not know of it | A type with no `write` would move one error to compile time |
| A writer waits for a revoked reader's fenced rows | Otherwise a result of a stale read could land after the writer's change | |
| An office declines a shared column | It has no roster, and cannot tell a dead reader from a live one | The column's rows take the lock until eight grants after its last reader |
| Backups, `settle`, `read_all` and a peek's fallback lock beside the readers | They change nothing that a reader sees. A backup would otherwise fail for as long as one reader stayed | |
| A reader that finds a crashed transaction leaves, finishes it under such a lock, and comes back | Readers never write. If it waited for readers, it could wait behind one that had done the same a moment sooner | |
| A try waits up to 250 ms if no writer is the holder | The first reader holds the lock for a moment, and two `run -s -n` at once must both succeed | |

The reserved bits were one in the record and three in the slot. The slot needed a fourth for the waiting writer, and had room.

## What we got wrong

The fault search found the first four within its first few hundred runs.

- A reader that entered with no grant kept its peer's gate.
- Two waits had no access between their pauses. A pace counts on a look to take time, so they spun, which in virtual time is for ever.
- The 250 ms first went to every call whose deadline had passed, which made short timeouts late.
- The search first gave each domain eight more grants at the end of a run, to end the sharing. With 32 domains over a slow network that outlasted the calm second. It now allows a shared domain's extra reads instead.
- The model first read the door and a late bell in one step, and so could not show that the bell must come first.

## The model

`spec/shared.pml` found no violation in these searches. The suite runs the first two, and six of the 16 removals. The other ten were run outside it, and each was caught.

| Bounds | States |
|---|---:|
| `PEERS=2 THREADS=2 CALLS=3 KILLS=1` | 1,450,199 |
| `PEERS=2 THREADS=3 CALLS=3 KILLS=0 PROGRESS` | 318,500 |
| `PEERS=2 THREADS=3 CALLS=3 KILLS=1` | 10,635,929 |
| `PEERS=2 THREADS=3 CALLS=3 KILLS=1 PROGRESS` | 8,018,384 |
| `PEERS=3 THREADS=3 CALLS=3 KILLS=0` | 1,060,487 |
| `PEERS=2 THREADS=2 CALLS=3 KILLS=0 OFFICE` | 188,815 |

One with the office, four calls and a kill did not finish in 50 s. The model leaves out tears, joiners and a seat's next life, which `tests/faults/shared_test.cpp` covers.

## What is left

- Of the 21 named removals in the code, four have no catcher in the suite: `reader-still-shown`, `shared-unbiased`, `reader-redo` and `reader-fenced`. The model catches the first two.
  The removals that are found by pattern in `lock/readers.cpp` were not tried.
- A writer behind a long reader polls every 20 ms, where one behind an owner parks.
- Queued readers enter one hand-over at a time, so frequent writers take away most of the gain.
- The audit's readers stay off the one ledger whose queue it judges, so only the simulator checks their bypass bound.
