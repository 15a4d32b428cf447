# A dataset's row numbers

A consumer keeps one number, and trusts that it never names a second row. Positions in a column had that property. Row numbers had only a part of it, and four bugs
came of the difference: two in which a number was used again, and two in which a sound cursor was called lost.

## Where a new dataset starts

| Option | Why not |
|---|---|
| Put the dataset's generation in the cursor | A cursor is a plain integer in every interface, and in the users' own files |
| A floor of rows in the root, beside that of positions | Fewer datasets would start above 0. But every restore, forced format and rebuild of the catalogue would have to carry a third floor |
| **Start at the log's origin** | Chosen. The origin comes from the floor of positions, which all of those already raise |

A block of 4,096 rows takes two lines of the log, so rows can be far ahead of positions. A deletion therefore raises the floor to the next row's number, if that is
higher than the tail. That moved the deletion of domains up a layer, to where a dataset's log can be read. If the log is damaged it adds 2^38 instead. That is half of a
restore's least jump, so going back to an earlier backup still lands above it.

A forced format leaves a margin of 2^32 above the positions and the row numbers that it finds. At first it read no log: see
[forced-init-reuses-row-numbers](bugs/forced-init-reuses-row-numbers.md).

The manual's own example said `snapshot(start=0)`, and programs wait for row 0. So 0 stands for the first row that the dataset ever had, as position 0 does for a
column. That needs to know how a dataset was numbered: one of format 2 may have an origin of 500 and rows from 0. Comparing its first kept row with its origin would be
right but for one coincidence, in which a reader would miss a `truncated`. So a bit in the schema's header says it, where the size had 32 bits to spare. The migration
writes nothing.

## Gaps

A start inside a gap is the only sign that a reader has seen rows which a restore then lost. Accepting every start there would have passed both tests, and hidden
every such loss. So the library must never hand out such a number itself. It did so in two ways.

- The end of a page could lie in a gap. It now moves up, to the next row. Moving it down, to the last, was the first idea, but a reader by pages would then never get across.
- The end of a restored dataset is a multiple of 2^39, and a second restore leaves that inside a gap. Those multiples are now accepted. A reader that stands there has seen
  no row from there on, so it is in the same case as one that stands at the end of the surviving rows.

One false alarm is left. If a reader stands at the start of a gap and somebody else drops the rows before its end, the reader is told `truncated`, though it has missed nothing.
