# Dense passes

## The problem

Besides its frames, a pass wrote 64 bytes of record and 16 of journal for each column, and 16 of verdict for each run. On the large load, a pass has only about two rows for each of its columns.
A first trial counted a log entry's bytes for a row on one stripe of that load, before compression:

| | Frames | Records | Verdicts | Journal | Seals and cursors | Addresses | All |
|---|---|---|---|---|---|---|---|
| Format 5 | 128 | 30 | 12 | 8 | 0.9 | 6 | 186 |
| The trial | 72 | 2.9 | 2.8 | 2.8 | 1.3 | 6 | 88 |

Each of those bytes crosses the loopback once and the network twice, and reaches three disks. This page is about all but the frames.

## The record

| Option | Verdict |
|---|---|
| Write records lazily, and let readers look in the journal | Every reader of a tail would have to know of offices, and J3 would go |
| Log only the difference from the line's old bytes | [Ruled out before](logged-bytes.md): an entry must not depend on what is there. The tags change all eight words anyway |
| Lay every cell out anew, with the tail's low 16 bits in the checksum's word | The trial did this, and took a follower's bytes from 123 to 112. But a migration would rewrite every record and every slot, which is 17 million lines at 65,536 columns and 256 seats. So would each `status` of an old region, in its own memory. Torn and damaged cells would have to stay exactly as torn and damaged |
| **A second form of a half, which its checksum tells from the first** | Chosen. It takes the same five bytes, and every old cell is already right |

The checksum is computed over the bits as they are stored, and the second form has it in an exclusive or with a constant. So a reader hashes once, and no half can be of both forms.
My first idea was another seed for the second form. That is wrong: one sound record in 2²⁴ would also pass as the first form, with its bits in the wrong places. At 4 M rows a second that is a wrong tail every few seconds.

**What it costs.**
- Random damage to a half now passes its checksum once in 2²³ times, not once in 2²⁴. One flipped bit in the checksum cannot change the form.
- The half that is not current can be many commits old. So only a steward on servers writes this way, where a page's checksum finds damage first. On memory a part of a line costs more than all of it anyway.
- A write no longer changes every word. A follower relied on that to read one word of a quiet record. The trial had it read all 64 bytes. It now reads the current half's last word, which both kinds of write change.

A column's first write in a term is whole, and so is one in each 65,536 positions.

## Verdicts and the journal

Both are varints now, with the epoch only where it differs from the one before. The trial left three things open: its journal could outgrow its room and fail, old offices could not be read, and its seals had checksums of 32 bits.

**The old forms stay, as the fall-back for numbers that would be no shorter.** That one decision settles the first two. A pass that fits in the wide form always fits, and the office of a dead steward of format 5 is redone and settled by the ordinary code. So this part of format 6 has no step of migration.
The alternative was a step that finishes each open term's pass and rewrites each seal's verdicts. Verdicts would be rewritten in place, under a checksum in another line, by a migrator that may die at any word. A restore that meets an older stripe would need the step too.

| Left out | Why |
|---|---|
| Seals of 24 bytes | They save 8 bytes a parcel, or about half a byte a row, for checksums of half the width |
| Sorting a pass by index | It would save about 2 bytes a row in addresses and indices, for a sort on the steward's one thread. This was calculated, not measured |
| Only a tail's low bits in the journal | A redo could no longer tell a record that is behind from one that is ahead |

A sender used to go round its 256 KiB of verdicts whenever a parcel was in flight, so a checkpoint wrote 16 bytes a run however few were used. Each parcel now takes the first free place, and a busy sender stays in one page.

## What each change gained

`fablock-bench --api submit`, with three mirrors in memory, 32 peers, 2,048 columns and 40,000 rows a second of 64 bytes, in frames of 128. The figures are bytes for a row, from the sockets' own counts, in two runs on a crowded machine.
A run that got more processor time made more passes, and so has the higher figure. Each row adds to those above it.

| | From the steward to its server | To a follower, compressed |
|---|---|---|
| Before | 195, 208 | 131, 142 |
| A tail moves with five bytes | 164, 174 | 118, 124 |
| Dense verdicts and journal | 148, 155 | 116, 122 |

With short frames of 80 bytes, a follower got 114 bytes for a row in a run whose median wait was 16 ms, and 135 in two on a quiet machine, at 4 ms. Parcels there have one to three rows, and each costs about 85 bytes.
The large load's have about 15, for which the sum is 80 of frame, 10 for the column, 3 of verdict and 6 for the parcel. **So a row takes about 100 in the log, by calculation, where the aim was 90.** The difference is mostly the frame's second word.

Compression had hidden most of the verdicts' and the journal's waste from the followers. It is seldom tried once frames are short.
The disks' bytes varied too much with the checkpoints to tell the last two steps apart: 242 to 309 before, and 166 to 214 after, with frames of 128 bytes.

`SlowMirrors.RowsForManyColumnsFallBehind` was an expected failure, and now passes. The known issue that it stood for is the large load's, which only the machines can close.

## Checks

- Each run of the search of cells has a second trial, which mixes both kinds of write. `CellTest` tries every value of the 16 bits, every other bit, and every way to tear a whole write over a quick one.
- `DeadStewardOfVersion5` opens a file in which 0.5.0 left an open term and two tokens whose verdicts nobody had seen. It does so as the file is, and with all that followed the journal undone.
- Three mirrors of 0.5.0 were replaced one at a time while a client of 0.5.0 submitted 47,576 rows. A new client then migrated the region, every row was there once, and the old client was refused by name.

## Tests that changed

| Test | Change |
|---|---|
| `SlowMirrors.RowsForManyColumnsFallBehind` | Its expected failure is now a plain check, with the same limit |
| `MailboxFormat.EveryBitOfAJournalIsChecked` | It takes the journal's size from its header, since that is no longer fixed |
| `MailboxFormat.EveryBitOfAnAnswerIsChecked` | It also checks the end of a seal alone |
| `fablock-search cells` | Each seed runs its old trial, and then one with quick writes. At first the new payloads replaced the old, which a reader found laxer: a mix of two of them is often a third |
| `Migration.*`, `ChainedMigration.*`, `test_released*.py`, `test_mirror_files.py` | They have format 5 too, and expect its header among a migration's |
| `test_old_restore_closes_upgraded_region` | A restore of format 5 is now refused too, and one of format 6 is let in |
| `PlainSender`, `OfficeHolder`, `MailboxFormat.AnOutboxRefusesMoreThanItHasRoomFor` | They pass a new argument |

## Left for later

- A parcel takes about 88 bytes for a row on its way in, of which 16 are the run's header and the row's size. Varints would save about 10.
- [The record's bit for shared holds](bits-of-format-6.md) was thought to need a migration that leaves no record to an office. [It needed none](shared-holds.md).
