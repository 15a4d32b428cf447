# The shape of a column

## Where the tail lives

The wait for a hot lock is mostly the previous holder's accesses, so an append should make as few as it can. With
the tail in a line of its own, writing, committing and unlocking a 64-byte row took 3.0 us in the simulator
(`fablock-column-costs`). With the tail in the ownership record it takes 1.8 us, and the unlock is the commit. A
crashed append needs no undoing, as it lies past the tail.

Rows take whole lines, because a partial store fetches the line first and rewrites a committed neighbour. The
price is space: an 8-byte row takes 64.

## A ring, with positions that only grow

Resetting the tail at a truncation would let one position name two rows, and then a reader or a token could
mistake one for the other. With growing positions a reader compares the head after its read, and a token looks at
the epoch of the row at its position. Checksums cover the position, so a dropped row still answers for its token
until it is overwritten. After that the answer is an error. A lasting answer would need a list of failed epochs
with no bound.

## The dirty notice

The first plan was for a self-locking append to mark the domain clean after its repair. But the same lock may
guard something else, and that notice would be lost to a caller who ignores the receipt. The append cannot tell
whose crash it inherited, since a writer may die before its first store. So it keeps the notice unless asked, and
pays two reads a grant while the notice stands.

## Sharing a grant

One column gives about 400,000 grants a second in the simulator, however many threads ask. Letting the first
waiting thread write for those behind it gave 1.48 M appends/s with 4 threads in each of 4 peers, and 7.2 M with
32. It cost nothing with one thread. The batch is taken when the lock arrives, so nobody waits for a batch to
fill. A row's token names the batch's first position: if the batch is lost, a later row's own position may fall
in the middle of someone else's row.

## A wrong guess about readers

A reader without the lock can see a record that a neighbour on its host has stored and not flushed. This was
judged harmless, because revoking a process writes back its lines. The fault search showed otherwise by killing
the whole host: the reader had returned a row that the power loss then took back. Readers now write such a line
back before they trust it.

## A fault found by reading

A store can fail halfway when the disk is full, while the life goes on. The lines already stored would have stayed
in the cache, and an eviction could have landed them on the next owner's rows. They are now flushed before the
error is passed on. No test reaches this.

## Costs of shared grants and of the catalogue

The first two tables are from the simulator, with the `serial` profile.

| Threads in each of 4 peers | Appends/s to one column | With a grant for each row |
|---|---|---|
| 1 | 0.39 M | 0.39 M |
| 4 | 1.16 M | 0.39 M |
| 32 | 5.3 M | 0.39 M |

| Domains, with 64 seats | Create | Create in a freed place | Open by name | Delete |
|---|---|---|---|---|
| 64 | 63 us | 33 us | 4.4 us | 27 us |
| 65,536 | 64 us | 33 us | 4.5 us | 27 us |

Over a network, `table.domains(names)` and `table.remove_all(names)` share their round trips, and so do threads that create or delete at the same time.
These times are for 4,096 domains, through a proxy that makes each round trip 4 ms, with one durable server on a busy 32-core VM:

| | Create | Open | Delete |
|---|---|---|---|
| One call | 1.0 s | 0.7 s | 1.2 s |
| 256 threads, a name at a time | 3.5 s | | 3.9 s |
