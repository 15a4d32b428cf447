# harmless-signal-leaves-append-unknown

State: fixed.

Found by a model that tried to break the last fixes of Python.

**How it showed.** A word server paused for 150 ms, and a signal came whose handler did nothing. `column.append` raised `UnknownOutcome` after 0.11 s, as did the other threads whose rows were in that commit. The manual allows it only after 2 s of silence.

**Cause.** The release that commits the rows takes a later deadline of its own. A scope with another deadline hides the call's limit on silence, and with it the patience after an interruption.

**Fix.** That deadline now moves the limit along. Keeping the call's own deadline where it is far off would have left the bug to calls with short timeouts.

**Test.** `test_harmless_signal_leaves_append_unknown`.

**Cost.** A stop waits for that release as it does for the rows' writes, through up to 2 s of silence.
