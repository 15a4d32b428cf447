# Erasing dropped rows, and still settling their tokens

## The problem

Truncated and deleted rows stayed in the file, and repeating "append 8 MB, truncate" filled the file system. But `settle` read the
header of the dropped row, and an exactly-once retry rests on it even when a consumer truncates at once.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Wipe the contents and keep the headers | No page is ever freed, and a truncation must read all that it drops |
| Write a summary of epochs over the dropped rows | Frequent small truncations pin every page |
| A marker frame after each crash, chained, which erasure spares | Answers for exactly as long as before, but every reader must skip it, and a crash would move positions |
| **A log of the last three holds that were cut short** | Chosen. It fits in the head's line, and an append after a clean grant does not touch it |

Only a hold that was cut short can leave a token that did not commit. The dirty notice cannot tell of that, since by default it stands for ever, and each append would then push out a cut. So
a repair sets a bit of its own in the cargo.

The trade: a token used to last until its place in the ring was overwritten, however many crashes came between. Now it lasts through any number of laps, but if its
row has been dropped, only until three more holders of that column have died.

## Deleting

Erasing before the deletion would leave a live domain half empty after a crash. So the entry is first marked as deleted and erasing, and whoever recovers the catalogue finishes the job. The erasure
runs under the catalogue's lock, since the extent must not be handed out meanwhile.

## Erasing in turn with the waiters

With 64 processes on idle cores, the plain lock's p99 went from 0.1 ms to 17-255 ms when erasing arrived. The benchmark drops half of a column
twice a second, and zeroing half of the hottest takes about 3 ms. That queues every peer, and a full queue is slow to empty
([convoys.md](convoys.md)). Our first test of this, on a shared machine, showed nothing: with the zeroing switched off the p99 was still 180-370 ms, and the
last release had 150 ms or worse. Two later results did. In the simulator, columns too large to need truncating took the p99.9 at Zipf 1.2 from 230 to 53 µs. And
on a quiet 32-core AMD EPYC VM, the change below, with no other, gave a p99 of 104 and 114 µs.

| Option | Why not |
|---|---|
| Erase with no lock, in space reserved for it | Appenders need that space at once, and would wait for a paused eraser until it was revoked |
| Pass the work on with the lock, to whoever holds it while nobody waits | The neatest, but it needs a bit in the record and a word in the head line, and both are full |
| Move the head in small steps | A truncation would no longer be all or nothing |
| A thread of the truncating peer | A process could exit with the work undone, and the thread is one more that can lose its core with the lock |
| **The truncator erases until somebody waits, and its unlock takes further turns** | Chosen, and the only one built |

Appends and submits only look at a held column, so the eraser never heard them, and blocking `append` kept a p99 of 2-46 ms. On a column that others use it now stops after 20 µs.

A step is a page of zeros, or 512 KiB of a hole. A turn lasts at least a quarter as long as the wait before it, so that a slow queue cannot keep the unlock for long. The cost is in the promise: if the
truncator dies between two turns, or another holder keeps the column for 250 ms, the bytes stay until the next truncation.

## What an ended life leaves

That cost was reported as a bug. A task now goes on behind a long hold, and any later call under the lock finishes a dead truncator's work. What remained was a column that nobody uses again.

| Option | Why not |
|---|---|
| Every unlock looks at the head after a life has ended | It covers a long hold, but not a truncator that dies with the lock or between turns |
| The sweep erases in the domains that it frees | A truncator between turns holds nothing, and erasing would delay the reclaim |
| A mark in the truncator's seat, so that only its death starts a search | One more write for each truncation, in a line that only the heartbeat writes |
| Every peer searches after each death | 64 searches where one will do |
| **Whoever marks a life as swept searches all domains** | Chosen, and the only one built |

So each unfinished erasure has a life that answers for it. One that closes with work left does not mark itself, and its sweeper takes the work up; if that one dies or closes first, so does its own. The search waits half a second, to keep out of the
reclaim's way and to serve a crowd of deaths at once. A peer that closes sooner searches at once, and gives a holder or a silent server only 250 ms, so that short programs are not held up by a leader. With no peer left, the rows stay until the next one joins.
