# cancelled-snapshot-keeps-its-hold

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** `aio.snapshot(hold=)` was cancelled just as the hold was taken. The hold stayed while anything referred to that task.

**Cause.** A discarded errand kept its value.

**Fix.** An errand drops a value that nobody has taken.

**Test.** `test_cancelled_snapshot_keeps_its_hold`.

**Cost.** None was measured.
