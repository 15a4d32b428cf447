# run-outlives-lock-in-other-group

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With both guardians killed, a peer of the same user in another group took the lock and left the command running.

**Cause.** `prlimit` needs the same group, and its refusal was read as "not marked".

**Fix.** After a refusal the mark is read from `/proc/PID/limits`.

**Test.** `test_run_outlives_lock_in_other_group`.

**Cost.** A scan reads a file for each of other users' processes.
