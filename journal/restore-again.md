# A restore that can be cut short, and that keeps what is intact

## The problem

Twenty reports had three causes. A restore edited in place what a second run had to read. It moved the origins of domains with no rows, so lines of different ages
made plain bytes look like a column's free space. And it let a guess decide what was erased.

## Passes

`src/restore/restore.cpp` lists them. Each is synced before the next, and a second run must make the same of any subset of its writes, down to a word.

| Write that could tear | What makes it safe |
|---|---|
| A record | An owner's own write. See [the report](bugs/killed-restore-loses-rows.md) |
| A head line or a line of deliveries | One word at a time, in order. A sound cut vouches for the horizon, and sound deliveries for the count of blank lines |
| An entry's extent | The staged pair, then the name line, then the state, in three passes |
| Withdrawing a row, which changes its link and its checksum | The checksum first. A second run zeroes the link in memory, and finds that the frame then passes |
| A block's length and links | The checksum first, likewise. A second run relinks all the blocks, and believes those whose checksums then match |
| Mending a dataset | Its heads fail their check from the first write until the last |

Putting damage right also hides it, so a second run would name less than the first. Losses now go to a file before the write that hides them, and the run that finishes prints them all.

**What went wrong first.** I took "commit, and erase last" from the owner's rules. The existing tests passed. But a jump is no ordinary commit: it moves the tail past whatever lies at the old one.
Killed between the two, the restore left a list of promises among the rows. The second run called that damage, searched a stretch that wrapped round the ring, and saved and erased every row of 112 columns in 200.
Now the phases end in a pass of their own, the erasure comes before the jump, and a search among the kept rows takes only positions past the tail.

The first repair of half-written block headers took one at a time, since a kill tears one line. The test of power losses then left two neighbours half written, and each one's checksum depends on the other.
A sync after each header would have cost thousands, because one lost block changes the links of all that follow.

## The proof

`tests/restore/cut_short_test.cpp` has six stories: crashed writers, an older stripe, an older catalogue, damaged lines, a damaged dataset and a full one. For each it runs an unbroken restore, and then

- kills one inside each write, with three different tears (of the writes of zeros, each sixteenth);
- for each stretch between two syncs, makes 150 images in which every line is as it was at some moment of the stretch. A disk mixes only pages.

The second run must give the same domains, rows, bytes and answers to tokens, and the two together must have saved every row and named every loss that the unbroken one did.
The last release fails 6 of those 12 tests even with the checks taken out that it could not meet unbroken. Only the numbers differ after a second run: it jumps again.

## Domains with no rows

Such a domain may yet become plain or a column, and the rows that it lost must not have their positions used again.

| Option | Verdict |
|---|---|
| Move the origin, with syncs | Mends power losses, but not stripes of different ages, nor a saved cursor |
| Move only the tail | Makes every unused domain a column |
| Store the first row past the gap, and commit both at once | Right in every case, but each of five appenders takes the tail for where rows start, and a follower's pending row is looked for there |
| **Commit the jump just before the first row** | Chosen. It leaves a state that readers knew already: an empty column with a gap. A first row that is then refused has still made the domain a column |

A dataset does commit both at once, since a log with a tail and no manifest is corrupt. Reading the root's floor at every first row took a row for 32 new columns from 2 round trips to 34.
Every restore raises the epochs to 2^40 or more, so a lower epoch now spares the read.

## Finding rows with no head or tail

A header's checksum covers the position, which is what is unknown. But the trailer's checksum is seeded with the header's, so a frame can be shown whole first. Only whole frames have positions tried: the neighbouring
laps, then each gap (up to 49,000 hashes), then 262,144 laps ahead. A frame that directly follows one that could not be placed gets only the first.

A search over random power losses, with appends, truncations and growths, then asked for every stored row to be kept or saved. It found three more faults.

| Fault | Now |
|---|---|
| Rows both past a gap and several laps on, where the record's own rows should be | The laps are counted from the tail's side of the gap |
| A column went back to its old extent, which another had moved into, and one of them was dropped | It takes its new extent. A domain that is dropped has its rows saved |
| Rows of a column that grew since the last sync, which lie in another extent than the one that was chosen, or were placed for another size | **[Partly fixed](bugs/restore-misses-rows-of-lost-growth.md).** With the first two, it showed in 41 columns of 400 losses that aged a third of all pages. The test exempts the rows of such columns |

## The copy of the extent

Only the grower, which holds both locks, may write the line: whoever finishes a dead grower's work could undo a new owner's count of blank lines. A copy that is valid and stale would be believed, so the grower zeroes it before the commit and writes
it after. A crash between the two leaves none until the next growth or restore, and the entry then decides alone, as before.

## Cost

Eight more syncs, and a read of each column's free space but for holes. An empty region of 1 GiB took 0.03 to 0.11 s, against 0.04 s.
One with 4,000 small columns went from 41 s to 0.7 s, since [holes are no longer filled](bugs/restore-fills-the-disk.md).
