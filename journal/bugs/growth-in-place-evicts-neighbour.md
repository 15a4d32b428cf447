# growth-in-place-evicts-neighbour

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a copy of a stripe was made, one domain moved, and its neighbour grew in place over the space that it left. The stripe went back, and after the restore the first read as zeros.

**Cause, fix and cost.** Those of [restore-evicts-grown-domain](restore-evicts-grown-domain.md). Rows that lie alike under both sizes do not speak for the grown one.

**Test.** `Salvage.GrowthInPlaceEvictsNeighbour`.
