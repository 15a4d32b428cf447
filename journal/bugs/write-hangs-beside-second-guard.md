# write-hangs-beside-second-guard

State: fixed.

Found by a model that ran the older cases and recorders again.

**How it showed.** A process had a guard of each of two tables, and the server was paused. `write` and `write_all` blocked for as long as it was silent, not for 2 s.

**Cause.** They asked about the other table's life before their own limit on silence began, and that question waits for a silent server if its caller has no deadline.

**Fix.** They ask under the same limit as they write.

**Test.** `TwoStripes.WriteHangsBesideSecondGuard` and `test_cut_off_leader_hangs`.

**Cost.** None.
