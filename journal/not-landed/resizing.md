# A restore into a larger region

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

A region's seats, domains, size and stripes were fixed for life. The only way out was to copy its rows one by one, which renumbered them, lowered the epochs, and left tokens and sources behind.

## What must stay

The table's id, and a domain's index and generation, are in every frame's checksum, in every token, and in the frames of other columns. A row's place follows from the size of its extent.
If those four stay, an extent can be copied as bytes to any address. The index then picks the stripe, as it always does. That is why `--domains` cannot go below the highest index in use.

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Move the domains of a live region | A review found that the index would have to be parted from the place in about 60 files |
| Append every row again | Positions, epochs and the links between columns would all have to be forged |
| Copy the file, restore the copy, and copy that into the new shape | It writes the data twice, and needs room for both |
| Move the lines first, and then restore the new file | Most checks cover a line's address, so the move would have to understand damage, crashes and three old formats |
| **Restore over the rehearsal's overlay, and copy the sound table out of that** | Chosen. The move sees one format at rest, and the losses are those of any restore |

The plan formats the new shape in memory to learn what it sets aside, so no rule about space is written twice. It runs once before the rows are read, for a quick refusal, and again on the restored table.

A larger table can have smaller annexes and redo areas. Thinning the recorded times or the spilled cuts to fit would have been safe, but silent. The shape is refused instead, and a size that was left out is doubled until it fits.

## The new file's name

Finishing the draft and naming it last would have needed a second way to write marks and notes, which go by a file's name. So the draft is linked as a backup, and then takes the steps that end every restore.
A kill between the two leaves a refused file. Its stamp names its source, and the next run deletes it if nobody has ever joined it.

The copy can take minutes, in which another restore may take the same floors. So the notes are read again at the end. If they have risen, the new file is restored once more in place.

## Speed

These are three runs of `bench/bulk/time_tools.py`, with 1 GB of cached rows on ext4, on a 32-core VM with a load near 35. Larger and cold files were not timed.

| Seconds | 1 | 2 | 3 |
|---|---:|---:|---:|
| `cp` and a sync | 1.15 | 1.01 | 1.12 |
| A restore in place | 0.32 | 0.33 | 0.32 |
| A restore into 8 TiB and four stripes | 1.24 | 1.21 | 1.15 |

That is 83% to 97% of the copy's speed, though it reads the rows twice. It took at most 22 MiB. The overlay grows with the number of domains, and not with their rows.

## Wrong guesses

- A dataset's heads were written anew, as if their checks covered their address. That step survived its removal test, since they do not, and it was deleted.
- The search first found that a resize had changed a column. It compares two restores, and each had read another of the simulator's wild dates. The comparison now leaves out the clock's floor.
- Failing each sync in turn showed two bugs. A failed sync of the folder left the new file behind. And any restore by path whose last sync failed reported success, though the file was then refused.
