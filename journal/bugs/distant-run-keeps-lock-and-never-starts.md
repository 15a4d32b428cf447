# distant-run-keeps-lock-and-never-starts

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** `run --lease 0.5`, over a healthy link with a round trip of 150 ms, won the lock and kept beating. It never started its command, and never exited.

**Cause.** The keeper noted its last answered beat and then asked the region, so the beat was always two round trips old. A command starts only on a beat that is under half a lease old, and the loop had no end.

**Fix.** The beat is taken after the question. Once the record is written, the start goes by the heartbeat alone, and looks every millisecond. After a lease, and at least five seconds, it unlocks and exits with 75 if eight beats have come too late or `-w` has run out.

**Tests.** `test_distant_run_keeps_lock_and_never_starts`.

**Cost.** `-n` and `-w` now give up if the region goes silent between the grant and the start, where they used to wait.

**What is left.** With a round trip of over a quarter of the lease, the command is frozen now and then, and `run` says so. Its lock really is in doubt at those moments.
