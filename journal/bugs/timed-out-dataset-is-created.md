# timed-out-dataset-is-created

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** `table.dataset()` raised `Timeout`, though the name had been made, with its schema or without.

**Cause.** Only the creation of the domain said that it was in doubt, and not the steps after it.

**Fix.** If the name was new, a wait that runs out after the creation gives `unavailable`. Repeating the call finishes it.

**Test.** `SilentCall.TimedOutDatasetIsCreated`.

**Cost.** One more look-up of the name.
