# killed-submitter-empties-tight-column

State: fixed.

**Who found it.** It was left over from [killed-submitter-drops-kept-rows](killed-submitter-drops-kept-rows.md).

**How it showed.** A column's limit left less than a page of its domain free. While a backlog of one-line rows was being committed, the column was empty, so the writer's death would have lost every row.

**Cause.** Less than a page counted as no room, and a commit then joined up to a lap of separate writes.

**Fix.** That special case is gone. Separate writes share a commit as far as the limit leaves room, however little that is, or as far as the ring is known to be free. If the limit is the whole domain, they may take as much as one drop frees, so a death costs one drop, as it can with a single row there. That drop may come up to an eighth of the limit sooner than separate commits would have needed it. See `lines_to_join()`. A serving holder now keeps every parcel of several rows to the commit's room, and not only those of over a page.

**Test.** `StewardsDrops.KilledSubmitterEmptiesTightColumn`, `StewardsDrops.KilledSubmitterEmptiesColumnWithNoRoomToSpare` and `OffersToAKeptColumn.KilledSubmitterEmptiesTightColumn`.

**Cost.** A steward takes runs of no more than the spare room, so a very small one is slow. Three senders put 90,000 one-line rows into a column of 64 KiB, through a server on a crowded machine. With one line to spare that took 3.3 to 4.1 s in three runs, against 0.9 s in one run before. With none, half a page or a page it took under 0.6 s.

**Not chosen.** A steward could bounce a run with the room that is free just then, and not with the room that is always free. Runs would stay large, but each drop would cost every sender a bounce, and other senders would use the room up first.
