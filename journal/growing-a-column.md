# Growing a column with no stall

## The problem

`grow` copied every row under the column's lock and the catalogue's. In a trial, a column of 300 MiB stopped its writers for 7 to 23 s. Committed rows never change, so they can be copied first. The hard part is the place that they are copied to: it must outlast other peers' changes and recoveries, and must be erased if its grower dies.

## Where the copy's extent is recorded

| Option | Why not |
|---|---|
| In the column's entry, as the design had it | The entry has one pair of staged words. A deletion or a `guard.grow` would have to wait for the grower, while holding the lock that the grower needs. Every reader would also take its slow path for the whole copy |
| As a hidden domain with a lock of its own | It needs a free index, and every listing, follower and backup would have to know of it |
| One record for each stripe | Every change would have to read them all, to notice a dead grower |
| **One spare extent for the region** | Chosen. It is one more line in a plan's first read. Others delete, grow and recover as before, and the grower finds out at the end whether its copy is still good |

So large growths take turns, as they did under the catalogue's lock. A grower that waits for its turn may hold the lock that the other wants. So it waits only while the other is copying, which a word shows, and then grows in the old way.

Erasing the old extent was under the locks too. Now the two extents trade places at the commit, and the code that gives back an unused copy erases the old one.

## Rows that are dropped meanwhile

The copy may read a row that is being erased or overwritten. It does not check: a row that is still there at the end was there when it was read. Each round erases from the copy what the head has passed, within one lap of the tail, so that writers who lap the new ring do no harm.

## Numbers

In the simulator, with real servers and round trips of 5 ms. A column has 28 MiB of rows and a limit that drops rows all the time, and one peer appends without a pause. The figures are the longest waits, in round trips, and include the call's own.

| | An append | The same beside a creator | That creator |
|---|---|---|---|
| Copied under the locks | 246 | 256 | 250 |
| Copied ahead | 40 | 42 | 34 |

The first row grows with the column, and the second does not. Reading the entry's lines together, and leaving out two waits that only a file needs, took it from 46 to 42.

**Forty round trips are still a stall:** 0.2 s at 5 ms, and over a second on a loaded cluster. They are the old commit, whose steps alternate between two stripes, and the two locks. Nothing was timed on real processes.

## What still stalls

Plain bytes and datasets can change in place. A column with a restore's gap has rows whose places depend on the stride. `guard.grow` has the lock already. All of them are copied under the locks, as before.

The copy takes one round trip for each 256 KiB. If the writers are quicker than that, it stops once a round is no shorter than the last, and the rest is copied under the locks.

## Checks

The searches grow small columns, so they pass a smaller threshold to the same function. The mix `capacity` has kills, pauses, truncations and backups, and `sources` adds sources to it. The mix `growth` adds stewards and retention, and is not in CI, since it also meets [an open bug of loans](bugs/erasure-clears-the-offices-ring.md). It found that the task which gives a spare extent back asked for the catalogue under a deadline that had passed already. The simulator times such waits out at random, so it never got there. `GrowingAhead` puts a kill, a truncation, a rival growth, a deletion and a recovery at every step, and counts the copies that are left. There is no model of the spare extent.

## Tests that changed

`Client::grow_domain` in the search now copies ahead in three of four calls of `Domain::grow`. The fourth is as before. `DropBook`, which judges retention there, now follows a column to its new extent.
