# One rule for a source's offset after a restore

## The problem

An offset lies in a row's stamp, in a block's stamps and in the source's record. The restore chose among them by what it could not find, and testers showed six ways in which that went wrong.
Two left an offset past lost rows, and four doubled rows or took an offset back for no reason.

## The rule

A source has the offset of its last row that is left. If none is left, it has that of its last row that was dropped.

Three things make that true.

1. Each slot keeps the offset of its last dropped row, apart from its record. By path, the disk has that before the drop, and has a new source before its first row.
2. A block has the stamps of its own rows and no others.
3. A record that is further on than the last row is believed, unless the restore has found rows lost between the two. Otherwise an empty batch put it there.

The restore cannot tell whose rows a lost block had. So it may take back an offset that only empty batches had moved. That doubles no row, and the restore names each record that it takes back.
The sources are set right before a dataset is mended, because the mending hides the lost stretches from a second run.

## Where the dropped offset lies

Only the last option was built.

| Option | Verdict |
|---|---|
| Let the record be the dropped offset, and have an opening read a dataset's blocks backwards | It is the simplest rule. But the released programs would give wrong offsets, so it needs a new format, and opening a quiet source would read every block |
| Sync a packing's blocks before its record | Each packing would wait for its rows to reach the disk, and damage would still leave nothing to go back to |
| A wider record, in a new format | The migration would move every table, and a full one would not fit |
| The unused end of the name | A name of 80 bytes or more has none |
| **Two checksummed words, from the end of the table's space backwards** | Chosen. Nothing moves, so the format stays at 4. The released programs ignore these words, and one that is missing or covered by a name reads as unknown |

A full annex has room for all 4,096. A small one takes up to a seventh fewer new sources, and keeps those that it has.

## What to sync

Syncing the whole file before each drop would keep a whole pipeline in step, but a drop would then wait for every other writer's pages. Syncing the head too would force out the page of the lock's record, ahead of the rows that it commits.
So only the table of sources is synced. The table can then be newer than everything else. If rows of the source are left, it goes back to them. If none are, it keeps the offset of the drop, and the restore names it.

One Python worker sent 500,000 rows of 64 bytes through a source, to a column that kept 8 MiB. These are three runs each, on a machine with a load of over 60 and a busy disk, so they are rough.

| File | Before | After |
|---|---|---|
| On a disk, thousands of rows a second | 533, 798, 600 | 207, 210, 200 |
| On a disk, ms to make a source | 0.02 to 0.03 | 3.7 to 4.4 |
| In memory, thousands of rows a second | 930, 596, 1,013 | 2,303, 1,001, 1,491 |

The last row shows only noise. Through a server, and for rows with no source, nothing is synced. Retention drops 256 KiB at a time, so larger steps would win most of the speed back. That was not tried.

## What is left

- A steward stores offsets a little ahead of its drops, and a transaction stores them before it is known to commit. If damage then takes all the rows that such a source has left, its offset stays, and the restore names it.
- A block has only the last stamp of each source. If a block is lost of which some rows had been dropped, those are sent again with the rest.
- A drop by a released program does not move the dropped offset. A restore that needs it then goes back too far, and names the source.
