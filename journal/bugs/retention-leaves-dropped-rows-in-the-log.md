# retention-leaves-dropped-rows-in-the-log

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A limit of bytes dropped 1,000 single rows, and all were still in the region's file.

**Cause.** Packed rows stay in the log until its next lap. `drop_before` erased them, and a limit's drop did not.

**Fix.** A limit's drop erases the log's packed rows too, unless the log has gone a whole lap since the dropped blocks were packed. So does a packing that leaves out
dropped rows.

**Test.** `test_retention_leaves_dropped_rows_in_the_log`.

**Cost.** Such a drop erases up to 1 MiB more, and reads one more block's header.
