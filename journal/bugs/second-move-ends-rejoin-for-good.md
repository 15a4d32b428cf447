# second-move-ends-rejoin-for-good

State: fixed.

**Who found it.** A model that tested the fixes of disks and restores.

**How it showed.** A region's folder went aside and back twice, under 2 ms apart. Every call of its table then gave `not_found` or `bad_region` for good, though the path was back.

**Cause.** [A table that rejoins](relinked-path-ends-every-table.md) looks at its path, and then opens the first mark by that path. If the folder had gone again in between, the check took the missing mark for a replaced file. Or the check passed and the visit failed, with an error that the peer does not wait out.

**Fix.** After either failure the table looks at its path again. If that is gone, it goes on waiting for it.

**Test.** `test_second_move_ends_rejoin_for_good` moves the folder just before a chosen opening of the mark.

**Cost.** One `stat` after such a failure.

**What is left.** By reading, a folder that goes and is back again within that one check or visit still ends the table. A new table works.
