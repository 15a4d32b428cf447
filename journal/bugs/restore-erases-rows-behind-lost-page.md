# restore-erases-rows-behind-lost-page

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A power loss left a column's record old, and the page that its tail was in. Hundreds of intact rows in later pages were erased,
unsaved and unnamed.

**Cause.** The search past the tail stopped at the first line that started no row, and the erasure did not.

**Fix.** All that will be erased is searched first, and so are the damaged stretches among the kept rows, where a later lap's rows lie. A dataset's
blocks past its manifest are saved too. [The note on restores that are cut short](../restore-again.md) has the search, and what it cannot find.

**Test.** `Salvage.RestoreErasesRowsBehindLostPage`, `Salvage.SavesRowsThatAreManyLapsNewerThanTheirRecord`, and a search over 120 random power
losses.

**Cost.** A restore reads the free space of each column, but for holes, and each dataset's blocks once more.
