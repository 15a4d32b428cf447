# Shared holds

## The problem

A peek serves a short read of a domain. A long scan, or a read of anything outside the region, could only take the lock alone, so 32 readers got less done than one.
This was [built once before](#the-first-build), on format 4, and that code was lost. That build had no loans. It let a shared column's rows fall back to the lock, which a crowd of senders no longer survives.

[The manual](../docs/shared-holds.md) has the promises, and [the protocol](../docs/protocol.md#shared-holds) the steps.

## What it gains

In the simulator, 32 readers make over 20 times the holds of one, on memory and through a server. `SharedCosts.ThirtyTwoReadersGetTwentyTimesTheRateOfOne` requires that.

**On real processes that ratio is not shown.** The machine's 32 cores had a load of about 90, so 32 readers got only eight cores between them.
These are three runs of 1 s of `fablock-raw-costs --job read`, on the shim with the `serial` profile. Each hold reads 64 bytes.

| Holds a second | One process | 32 processes |
|---|---|---|
| `--how lock` | 81,000, 82,000, 69,000 | 23,000, 12,000, 17,000 |
| `--how shared` | 78,000, 84,000, 68,000 | 645,000, 595,000, 689,000 |
| The same, for each second of processor time | 91,000, 98,000, 89,000 | 79,000, 72,000, 78,000 |

So the wall clock gave 7 to 10 times, and by calculation 32 free cores would give 24 to 28. Among 8 processes, the dictionary made 85,000 calls a second against the lock's 28,000 at 1% of updates, and 86,000 against 43,000 at 5%.
Four threads of one process made 39,000 and 62,000 holds in two runs, which is less than one thread, since they queue at their peer's gate. The exclusive lock gave them 47,000.
In Python a shared hold took 12.8 µs of processor time, and an exclusive one 10. `run -s` took as long as `run`.

In the simulator, 32 senders each had one row on its way to one column, with a round trip of 2 ms and a sync of 1. These are single runs of 3 s, from before the loans were shortened.

| Beside them | Longest wait of a row | Commits of rows under the lock | Holds |
|---|---|---|---|
| Three readers that leave no gap, with holds of 5 to 11 ms | 150 ms | 0 | 164 |
| Two such readers and two such lockers | 275 ms | 1 | 87 |
| One reader, for 3 s | 3,108 ms | 0, and six peers queued in all | 1 |

## The office and readers

An office has no roster, so it cannot tell a dead reader from a live one. Only the last of these options was built. The others were rejected by argument, or by the model.

| Option | Verdict |
|---|---|
| The office declines a shared column, as in the first build | No. Every sender then queues for the lock, which is [the collapse that loans ended](loans.md) |
| The office takes the column and waits for the readers itself | No. It would have to wait for a dead reader's fenced rows too, and lend a column that it had yet to use |
| A reader keeps the lock while the office waits | No. An office stays in the queue after its last row, so two readers of an idle column would exclude each other |
| A reader whose turn comes after the office's waits for the others | No, for the same reason |
| One sender waits, commits its rows, and releases as usual, as the design had it | No. If every seat waits to read, the next heir is a reader, and the office never gets the column. The model finds that without `SENDER_MAKING_WAY` |
| The same, but it then hands the column straight back | No. That is two grants for one seat, and breaks promise 5. The model finds that without `SENDER_COMMITTING_NOTHING` |
| **One sender waits, commits nothing, and hands the column back** | Chosen. The office takes that sender's turn, and the sender sees what it would after any hand-back |

The price is a fourth exception to the bound on an `append` that waits at a steward. Readers may pass it until that sender has announced itself, which takes a few round trips.
A sender that saw the record shared at any time in its wait makes way, since one that always followed a writer would otherwise never do so.

## The other decisions

No part's gain was measured by itself.

| Decision | Why | The other way |
|---|---|---|
| The office's two request numbers are never read as shared | Its records never are shared. So format 5's records need no migration, and nor do old backups | The design rewrote every record that an office owned |
| A writer leaves the record shared only if it had to wait for a reader | It needs no count and no clock, and a domain that is no longer read costs one more look at the slots | The first build kept it for eight grants, which its search had to allow for |
| A reader that is turned away watches before it queues, but only while the record is shared and moving | Its ring would turn away every later reader, and busy readers would never leave the queue. The second writer in a row ends the sharing, so behind writers it announces itself almost at once | The design queued at once. The first build watched behind anybody, for up to 2N grants |
| A release that leaves the record shared finishes the cursor's round | On memory the cursor moves one seat at each grant, and readers enter only once it rests | To let queued readers in together would let a slow one miss every opening |
| Readers do not keep their peer's gate, and whoever has the gate clears the slot | With the gate kept, the peer's sweeper could not repair the domain for the whole of a long hold | A mutex around the slot would cost every exclusive lock |
| Every reader passes the gate to enter | Only the gate's holder then raises the count, so nothing can clear the slot between a look and an entry | The first build looked first and counted afterwards, which needed a model of threads |
| The first reader takes an ordinary lock, and then turns it into a shared hold | The checks of a deleted domain and of lost commits, and the end of a crashed transaction, all happen there as for any owner | The first build left, took another kind of lock, and came back |
| A waiting writer's slot says so | It may wait for hours, and killing it should not make the domain dirty. A repairer must then read that slot again after the revocation | The design allowed that false alarm |
| A shared guard is a `Guard`, with a `Holding` of its own | Fences, ties, notices of loss, forks, Python, C and `run` need not know of it | A type with no `write` would move one error to compile time |
| A shared guard is always pinned to its caller | That is what refuses an upgrade. A thread that hands its guard to another is refused too, until the unlock | To refuse only pinned guards would let the usual mistake hang |
| Backups, peeks, `settle` and `read_all` lock beside the readers | They change nothing that a reader sees. A backup would otherwise fail for as long as one reader stayed | |
| A try waits up to 250 ms unless a writer is in the way | The first reader has the lock for a moment, and two `run -s -n` at once must both succeed | |

## What we got wrong

The search found the first three.

- We thought that `inherited` needed no companion bit, since a seat's next life could just forget a harmless death. The door then stayed shut with no trace for a sweep to find, and the checker reported promise 4.
- A reader whose link was cut while it had the lock dropped that lock as dirty, as any holder does in an exception. Our first fix covered only one of the places that can throw.
- A writer that waited only for its own seat's last life read nothing, and so spun, which in virtual time is for ever. The first build's entry had warned of just this.
- The last reader's unlock waited for its peer's gate. A thread that had the lock for `read_all` could keep that gate while it waited for another lock of that very reader. We found this by reading, and now the sweeper clears the slot.

The new mix also found a breach of promise 5 that had no reader in it. The shorter loans let the office take a turn where no live seat was idle. It also met a sender with an exclusive guard whose row never got a receipt, which was a deadlock of narrow holds.

## What is checked

`spec/shared.pml` puts readers, lockers and a lending office on the turns of `turns.pml`. It found no violation in these searches, and each of its 17 removals is caught in the suite.

| Bounds | States | In the suite |
|---|---:|---|
| `PEERS=2 KILLS=1 OFFICE`, with unbounded calls | 505,624 | Yes |
| `PEERS=2 CALLS=3 KILLS=1 OFFICE PROGRESS` | 334,960 | Yes |
| `PEERS=3 CALLS=4 KILLS=0 OFFICE` | 2,358,088 | Yes |
| `PEERS=3 KILLS=1 OFFICE`, with unbounded calls and `PAN_OPTIONS='-w28 -m30000000'` | 84,115,883 | No |

Its splitter and its repair are one step each. It leaves out threads, tears, joiners, a seat's next life and a patient office, which `tests/faults/shared_test.cpp` and the searches cover.
The swarm's mix `readers` adds shared holds to thirteen of the others, with `direct`, mirrors, backups, growths, retention and stewards among them. The checker judges exclusion, epochs, the dirty notice, the wait behind a dead reader and both kinds of bypass.
Each of the 21 removals named `shared:` has a test that catches it. Two of them at first seemed to be caught by a search that had only run out of time, and got scripted tests. The removals that are found by pattern in the new files were not tried.

On real processes, five workers with two threads each read, wrote and submitted rows for 15 to 20 s, while one was killed or paused every second or two. No reader saw a change, and no row was lost or doubled.

| Back end | Faults | Shared holds | Exclusive holds | Rows |
|---|---|---|---|---|
| Shim | 14 | 32,223 | 5,178 | 10,194 |
| `direct` | 11 | 20,934 | 3,334 | 6,640 |
| Two stripes of three mirrors, in memory | 13 | 4,247 | 847 | 1,786 |

## What is left

- A death in the middle of writing the slot or the record can still make the domain dirty. The checker allows false alarms, so only scripted tests show that a dead reader leaves it clean.
- A writer behind a long reader polls every 20 ms, where one behind an owner parks.
- Queued readers enter one hand-over at a time. A peer's threads enter one at a time too, so they gain only with holds that are much longer than that entry.
- There is no shared `lock_all`. The audit and the large load take no shared holds, and nothing has run on separate machines.

## Tests that changed

| Test | Change |
|---|---|
| `Counters.OfRequestsAreRefusedBeforeTheyWrap` | It starts just below 2⁴⁵ and not 2⁴⁶, since the record's request gave up a bit |
| The checker | A holder that has come to read, or has yet to pass the readers, need not leave the domain dirty if it dies. A sender that makes way and the office's turn count as one grant, and the count of grants past a lender ends when a reader enters. None of these applies to a domain that was never shared, except that a mend makes a record shared |
| The simulator's forced timeouts | One now clears the timeout that an invalidation owes, as the client's own timeout does. Before, that debt could fail a later lock that had no deadline, which the real client cannot do on that path. They strike as often as before |
| The book of reigns | A shared guard's reign ends when the next writer may begin |
| `with_mutex` in the table of calls | It unlocks whichever kind of hold it took |

## The first build

Commit b1eb5b1f gave 32 processes 4.6 to 4.8 M holds a second on the shim, which was 24 to 26 times the 190,000 of one. Exclusive holds fell from 190,000 to 150,000.
With 1% of updates it made 634,000 calls a second against the lock's 108,000, and with 5%, 180,000 against 115,000. 32 threads of one process made 369,000.
Its search found a reader that kept its peer's gate, two waits that spun, and a try's 250 ms going to every call whose deadline had passed. [An independent check](not-landed/checks-of-readers-and-room.md) of it found no violation.
