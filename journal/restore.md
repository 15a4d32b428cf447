# Restoring without a clock, and positions that never repeat

## The problem

An audit showed five faults in `restore`. It emptied a column whose record had one bad bit, and exited 0. A failure shut a working
region for good. Positions repeated, so a consumer skipped new rows and then truncated them. A row for two columns stayed in one. And it added
2^16 epochs for each second of the region's age, so a region first served in 1970 ran out at its third restore.

## Positions

New rows must get positions that no lost row had, while old rows keep theirs. All but the last option fell on paper.

| Option | Why not |
|---|---|
| An era in the top bits of public positions | Every receipt, token and range needs converting, and numbers past 2^53 break JSON readers |
| A frame that says "go on at P" | A full column has no line for it, and the room left needs a count of the gaps |
| One gap, kept beside the head | A file on a machine that restarts every day collects many |
| **Jump by whole laps, to a grid** | Chosen. Nothing is stored: a header's checksum covers its position, so a reader tries the few candidates |

The room in use is then the distance from head to tail modulo the ring. A lost position can have the place of a new row, so a reader
crosses a gap only if the row before it ends there. The first version stopped each read at a gap; a test that read once and
counted showed that callers expect all the rows that fit.

## Epochs

Nothing in a backup says how far the epochs went, or that it has been restored before. A clock can only guess. So a note outside the region does.
At first only a restore wrote one, and a missing note meant "never restored". One backup restored twice, far from its notes, then repeated epochs.
Now the format writes the note, so a missing one means "forgotten" and needs `--above`, while the restore after a restart needs nothing.

| Also tried | Why not |
|---|---|
| Trusting a note in the user's own state folder | Another user's restore leaves it too low. It now only raises the floor, and holds a link to the real note |
| Trusting any note beside the file | A backup of the whole folder brings an old one back. The note names its own inode |

`--above` gives no position, so positions are raised by as many restores as it takes to reach that epoch.

Epochs stay at 48 bits, since every lock line is full. A fixed step of 2^40 gave 255 restores. A step of 1/256 of what is left starts the
same and gives about 1,400 before it falls under 2^32. A test runs 1,000.

## Split rows

The decider's list of promises is overwritten by its next row, so nothing said afterwards which rows belonged together. Each part now names the
next and its end, in 8 more bytes. A 64-byte row still takes two lines. A part is withdrawn in place, because later rows keep their positions.

## Mending a bit

A restore tries each single flip of a damaged line. With the first check, the value modulo 4,093, bit 3 of the value and bit 3 of the check cancelled, so a
flip had two possible cures. Tripling the value gives each bit a weight of its own. Even so, one garbage word in 64 is a bit away from passing a 12-bit check, so a mended head must also lie below the tail.
