# steward-drops-rows-within-limit

State: fixed.

**Who found it.** A model that tested the lock and the stewards.

**How it showed.** A column that kept 4,096 small rows got a batch of 4,000 through a steward, and then single rows. It was left with 77.

**Cause.** The steward noted only where runs started, so a drop took a whole run. A guard had a mistake of the same kind: its drop of an eighth took the whole of any long
row in which that eighth ended.

**Fix.** Guards and stewards share one plan, `HeadPlan`, and the steward notes rows inside its runs. See [planning-drops.md](../planning-drops.md).

**Test.** `StewardsDrops.StewardDropsRowsWithinLimit`. Others in that suite compare its heads with a guard's, and bound every drop for rows of any size.

**Cost.** A guard's drop reads two more lines if its eighth ends inside a row.

**What else was tried.** The first test asked for equal heads on both paths for rows of any size, and failed at row 80. When one row needs more than an eighth, the
steward rounds up to a start that it has noted, which is under an eighth further. Exact heads would need a note for every row, or a read before every such drop.
