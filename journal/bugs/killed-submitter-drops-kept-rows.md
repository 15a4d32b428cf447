# killed-submitter-drops-kept-rows

State: fixed. [A later fix](killed-submitter-empties-tight-column.md) covers a limit that leaves less than a page of the domain free.

Found by a model that recorded the core's requests under faults.

**How it showed.** A column kept 1 MiB in a domain of 1.25 MiB, and no write had over 6,400 bytes. A submitter with a backlog was killed in its commit. Of 16,384 confirmed rows 3,584 were left, and no new row had landed.

**Cause.** The library joined separate submissions into one commit of up to the whole limit. That needed the place of committed rows, which were dropped before it. A holder that serves and a steward did the same.

**Fix.** Separate writes share a commit only as far as the ring has free room: see `lines_to_join()`. A visit and a serving holder end the commit there. A steward cannot cut a run, so a run now says whether it joins several calls. If such a run needs the place of committed rows, the steward bounces it with the size that will fit, and its sender keeps to that.

**What it left.** With less than a page beyond the limit, a backlog still counted as one write of up to a lap. Such a column has no room for any write, and a commit for each would bring back [burst-into-small-kept-column-stalls-it](burst-into-small-kept-column-stalls-it.md).

**Not chosen.** A fixed cap on runs, of an eighth of the domain, needs no word from the steward. But it would only have made the loss smaller.

**Cost.** A backlog for a column with little room to spare takes more commits, and through a steward one more bounce. That was not measured.

**Test.** `StewardsDrops.KilledSubmitterDropsKeptRows`, for a visit and a steward. The fix missed [a serving holder's first parcel](killed-serving-holder-drops-kept-rows.md).
