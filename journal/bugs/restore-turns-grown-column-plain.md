# restore-turns-grown-column-plain

State: fixed.

**Who found it.** A model that tested the upgrade and old disks.

**How it showed.** With no fault: a column that 0.1.0 made was grown and truncated to empty, and the region was restored, as after a reboot. Every append and read then failed with "holds plain data", for good.

**Cause and fix.** Those of [restore-drops-grown-columns-rows](restore-drops-grown-columns-rows.md). An empty column has no first row to identify.

**Test.** `Salvage.RestoreTurnsGrownColumnPlain`, which fails with the fix taken out.
