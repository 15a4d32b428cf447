# lost-cursor-reads-whole-column-and-fills-memory

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a return to a backup, a source sent the lost rows again, and a reader came back with its cursor. Before it gave `truncated`, the read went through the column's whole empty extent, whatever its timeout. On tmpfs that took 90 GB for a column of 100 GiB.

**Cause.** The cursor's place in the ring was exactly the tail's, as it is whenever as much has been written again as was lost. The search for the next row began one line further, where the distance to the tail wraps to a whole ring.

**Fix.** That search itself now ends at once for any place past the last row.

**Test.** `test_lost_cursor_reads_whole_column_and_fills_memory`.

**Cost.** None.
