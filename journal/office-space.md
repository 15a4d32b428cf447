# Where the offices lie

## The problem

An office needs a ring for each seat, a journal, its own lock, and a line for each column that a repairer can find with no extra access. Formats 1 to 3 have no spare lines for that, and a migration may move no address and copy no row.

## Options

| Option | Outcome |
|---|---|
| A further line in each domain's lock | It moves every domain of an old region |
| Part of the space for offers, as [the plan for format 4](format-4.md#room-for-what-is-to-come) had it | Not built. The pairs' mailboxes stay in use, old tokens read them, and their addresses follow from the space's size. With 1,024 seats a stripe needs 32 GiB to have offers at all, and those are the regions that need stewards most |
| A larger reserved space | Its size follows from the geometry, and in an old region domains lie right behind it |
| **Free pages, named by a line on the stripe itself** | Built. The line also has the shape, so a full region can take a smaller one |

The pages are at the far end of the largest gap. In a new region every domain and mailbox therefore starts where it would have before, but for the smaller default size. By count, 64 seats take under 1% of a sparse 64 GiB region.

## Decisions

**Offices never appear while peers run.** The space for offers does, after a deletion. For offices that would mean reading the line at every repair, since a repairer that remembered "none" would take a column from under a steward. So a region that was too full waits for a restore.

**A clear office slot is not zeros.** Zeros over a set slot would hide a half-claimed column. A clear slot has a pattern that depends on its address, and anything else sends a repairer to the office, which rewrites it. The slot is written with its domain's other lines, so a format touches none.

**The line that names the space has eight copies,** because every repair on the stripe depends on it. Any two that agree count. If all are lost, a restore looks for a flag where each possible shape would have one. It would otherwise report the offices' own lines as a lost domain's data.

**The migration goes by the entries, and not by the lists of free space.** An old peer may have died in a growth. The lists then call its staged extent free, and the next change would erase it, offices and all.

**There is a sync between naming the pages and filling them.** After a power loss the disk could otherwise have only the contents, and a restore would name a loss that never happened.

## Costs

`fablock init` on tmpfs, three runs each, on a busy machine:

| Region | Before, ms | With offices, ms | The file takes, KiB |
|---|---|---|---|
| The default | 15 to 16 | 16 to 18 | 268, then 496 |
| 1,024 seats | 19 to 20 | 15 to 20 | 808, then 1,168 |
| A million domains | 453 to 518 | 603 to 656 at first | 32,908, then 33,132 |

The last row was a mistake: placing the offices rebuilt the whole catalogue, with a million buckets, where only the lists of free space had changed. With that mended it took 516 to 560 ms, against 543 to 647 with no offices, in alternate runs.

A first version also zeroed the rings. That is free in a sparse file, but a device and the simulator write every byte. A parcel proves itself, so only a restore erases them now, to leave no dropped row behind.
