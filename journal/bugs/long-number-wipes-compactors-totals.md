# long-number-wipes-compactors-totals

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** The Python compactor took a number of 20 digits. A C++ leader that followed it could not read its row of totals, left that out as a bad row, and truncated it. Every total was gone.

**Cause.** The two examples took different numbers, and the fix of [examples-misread-typed-rows](examples-misread-typed-rows.md) let the C++ one skip its own summary like any event. It could also overflow a total.

**Fix.** Both leave out, and print, an event that would take a total past 64 bits. A summary that does not parse stops the leader, with nothing dropped.

**Test.** `test_long_number_wipes_compactors_totals`. The old C++ example fails it.

**Cost.** None.
