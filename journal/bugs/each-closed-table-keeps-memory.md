# each-closed-table-keeps-memory

State: fixed.

**Who found it.** A model that tested the interfaces, as a lead.

**How it showed.** A Python program kept 176 bytes for each `Table` that it had opened and closed. C and C++ share the code that did it.

**Cause.** Each caller has a cursor into each table's log of lost rows, and drops it once that log's first entry has gone. But the cursor of a log with no losses stands at that very entry, and so kept it alive. Each new table also searched all the old cursors.

**Fix.** The log is known by a key at which no cursor stands. heaptrack named the entry at once.

**Test.** `test_each_closed_table_keeps_memory`.

**Cost.** One more small allocation for each table.
