# Reading plain bytes with no lock

## The problem

Plain bytes could be read only under the exclusive lock. One domain gave 220,000 reads a second to one process and 250,000 to
sixteen, and a reader that was killed left the domain dirty. The obvious cure, to read the record before and after the bytes, is
wrong here: an idle or a biased acquire does not write the record, so a whole half-finished hold can hide behind two equal ones.
`spec/raw.pml` shows it with `WITHOUT=SAYING_WRITING`.

All figures are from `fablock-raw-costs` on a 32-core AMD EPYC VM on which other programs used 7 to 20 cores: real processes, the
shim's `serial` profile, a closed loop, and the range of three runs of 0.5 s. The dictionary is one domain, with 95% lookups of two dependent reads.

## Who pays

| | The reader asks the lock | The writer says so (kept) |
|---|---|---|
| How | After the bytes, read the door and the favourite's slot, and then the record | A hold writes the record, in the phase *writing*, before its first write |
| Reads, one process | 247,000-284,000/s | 351,000-355,000/s |
| Dictionary, 16 processes | 185,000-206,000/s | 1.51-1.55 M/s |
| Dictionary, 32 processes | 100,000-217,000/s | 771,000-1,044,000/s |
| Only updates, by plain writes, one process | 133,000-138,000/s | 123,000-127,000/s |

The first costs writers nothing, but cannot tell a holder that writes from one that does not. On a hot domain the record is never free, so every
reader takes the lock, which keeps the record owned: it is no better than locking. It is `bench/alternatives/peek-by-signs.patch`.
The second costs a hold that uses `Guard::write` one access, and no round trip. A transaction writes the record anyway, and columns are not touched.

A counter in a line of its own, as in a seqlock, was dropped on paper. The reader would still need the record, for the dirty notice and to learn that
a writer has died, and the only free words share a line that the catalogue's owner writes. The phase took one bit from the tail, which halves
the bytes that a column can ever carry, to 128 PiB.

## How long to try

A reader that takes the lock lengthens the queue, and its grant spoils the reads that are under way. So giving up early feeds on itself.

| Tries on memory / over a network | 4 / 2 | 32 / 8 (kept) | 256 / 64 |
|---|---|---|---|
| Dictionary, 16 processes | 349,000-374,000/s | 1.51-1.55 M/s | 1.48-1.56 M/s |
| Dictionary, 32 processes | 379,000-381,000/s | 771,000-1,044,000/s | 0.91-1.28 M/s |
| 32 processes through a server on disk, runs of 1 s | 3,400-3,700/s | 5,700-6,400/s | 7,000-8,000/s |

More tries gain about a fifth, but until it queues a reader has no bound on how many writers pass it, and 64 round trips is a long time to have none.

## What went wrong on the way

- Sixteen processes made 14.7 times the reads of one at once, but sixteen threads only 2.6 times. Each read took two mutexes and counted two shared
  references. With a copy of the life for each thread, and an entry that is read without a lock, threads make 15 times as many too.
- The plan was to queue the second read of the record behind ordinary invalidations. But the word client's cache may drop what it fetched, and would
  fetch it again *after* that record. `Fabric::read_in_order` passes the cache by.
- Confirming after each read that the domain has not been deleted or moved would cost a second round trip on every stripe but the first. Instead a deleter
  sets the phase, and the line with the blank count has a hash of the generation and the extent. The entry is read only if one of those looks wrong.
- The first version skipped the invalidation of partly written lines when the costs said "network". Costs must never decide safety: the
  simulator gives such costs to peers that have a cache.

## Evidence

The model fails without each of its 16 steps. The search's `raw` mix found each of five faults planted in the code within 35 seeds: no *writing*
phase, no delivered promise, a column reader that ignores a redo, a peek that ignores one, and an old hash left by a growth.
