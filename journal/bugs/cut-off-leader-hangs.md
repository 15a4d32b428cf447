# cut-off-leader-hangs

State: fixed.

Found by a model that ran the older cases and recorders again.

**How it showed.** Four leaders in one process, each with a table of its own, were cut off from their server. A `write` never returned.

**Cause.** That of [write-hangs-beside-second-guard](write-hangs-beside-second-guard.md).

**Fix.** The same.

**Test.** `test_cut_off_leader_hangs`.

**Cost.** None.
