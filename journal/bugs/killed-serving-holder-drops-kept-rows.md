# killed-serving-holder-drops-kept-rows

State: fixed. [A later fix](killed-submitter-empties-tight-column.md) covers a limit that leaves less than a page of the domain free.

Found by a model that tried to break the fix of [killed-submitter-drops-kept-rows](killed-submitter-drops-kept-rows.md).

**How it showed.** A column kept 64 KiB in 72 KiB, and no write had over 640 bytes. Four processes submitted, and were killed. Of 1,024 confirmed rows 372 were left by path, and 102 on `direct`.

**Cause.** A sender joins its backlog into one parcel, up to its mailbox's room. The holder that served took the first parcel of a commit for one write, and dropped committed rows to make room for it. The earlier fix had no test of a serving holder.

**Fix.** The holder refuses a first parcel too, if it takes more than a page and more than the commit's room. Its sender then visits, and parts the writes itself. The next holder could refuse the same parcel, so rows of over a page that come back after a missed grant wait for the lock.

**Not chosen.** A steward's bounce says which size will fit. A mailbox's verdict has no such field, so that would have changed what is stored.

**Cost.** Each refusal ends a serving hold, and a single write that exceeds the room is refused too. A large parcel for any column waits for the lock sooner. Neither was measured.

**Test.** `OffersToAKeptColumn.KilledServingHolderDropsKeptRows`. Its first version passed without the fix, since a small parcel came first in the commit. The wait for the lock has no test of its own. The finder's scene now leaves at least 922 rows, in three runs by path and three on `direct`.
