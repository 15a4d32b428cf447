# closing-before-unlock-drops-rows

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A C program locked a column, submitted 100 rows to it, closed its column, domain and table, and unlocked last. The close waited 10 s and dropped every row. Each call returned 0.

**Cause.** The C interface promises that handles may be closed in any order, but a guard did not count as one. So the table closed while the rows needed its own guard's lock.

**Fix.** A C guard keeps its domain's handle.

**Test.** `CTest.ClosingBeforeUnlockDropsRows`.

**Cost.** One more reference count for each lock from C.

**What was left alone.** A C++ `Guard` still does not keep the table open. The library's own tasks share its state, and one of them would then be the last to let go, and wait for itself. C++ destroys a guard before the table that it came from unless the program moves it out.
