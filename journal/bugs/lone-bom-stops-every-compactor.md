# lone-bom-stops-every-compactor

State: fixed.

Found by a model that tried to break the fixes of guards and fences.

**How it showed.** After the event "BOM, space, 5", no leader of either language could read the totals again.

**Cause.** The first fix of [compactor-miscounts-saved-file](compactor-miscounts-saved-file.md) took the mark off each name in C++, which left an empty name.

**Fix.** It takes the mark off the row, as the Python example does.

**Test.** `test_lone_bom_stops_every_compactor`.

**Cost.** None.
