# descriptor-shortage-strands-submitted-row

State: fixed.

Found by a model that tested the core on every back end, with a record.

**How it showed.** By path, a program was at its limit of open files for a moment, and submitted a row for a column that another peer held. The row then stayed in memory until the program's next call. A row for several columns was
refused with `system`.

**Cause.** The thread that runs the library's tasks starts on demand, and its timer needs three descriptors. With none it did not start, and nothing tried again.

**Fix.** The thread runs without the timer until it can have one, and meanwhile sleeps on a condition variable. Keeping the thread for as long as a table is open would have cost every idle process a thread and three descriptors.

**What is left.** A process that may start no more threads [fails in the same way](thread-shortage-strands-submitted-row.md).

**Tests.** `test_descriptor_shortage_strands_submitted_row` and `test_descriptor_shortage_drops_joint_row`, which fail without the fix.

**Cost.** None.
