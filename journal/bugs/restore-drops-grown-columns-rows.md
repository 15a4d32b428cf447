# restore-drops-grown-columns-rows

State: fixed.

**Who found it.** A model that tested the upgrade and old disks.

**How it showed.** A column that 0.1.0 made was grown, and one bit of its first row's header flipped. The restore dropped all of its intact rows, named no loss and saved nothing, and `check` said ok.
The release keeps them, so this work's own restore caused it.

**Cause.** The new restore took a domain for plain data if its count of unwritten bytes showed that some had been written. Format 1 counted back from the extent's end, and only a plain domain's growth rewrites the count. So a grown
column of that age seems to have as many bytes of plain data as it grew by. Unless the very first row could be identified, the restore then moved the origin to the tail.

**Fix.** Rows outrank that count. `shows_rows` believes a first row, or a tail that has left an intact origin. The one other thing that ever moved a tail was format 2's restore, and it moved it to a multiple of 2^39, so a tail
anywhere else proves rows. The restore then writes the count as zero, which settles it for later ones. With a damaged origin, the search for rows now comes before the count.

Rewriting the count in a growth, or in the migration, was the first thought. It would not reach the columns that the release has already grown, nor those whose count its restore has rewritten in the newer form.

**What is left.** Such a column that is empty, and whose origin is past mending too, is still taken for plain data. It has no row to lose.

**Cost.** A restore searches a plain domain's extent for rows if its record is damaged.

**Tests.** `Salvage.RestoreDropsGrownColumnsRows` and `Salvage.KeepsTheRowsOfAGrownColumnOfFormat1WhoseRecordOrOriginIsLost`. Both fail with the fix taken out.
