# distant-run-n-never-gets-free-lock

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** With a region's lease of 500 ms and a round trip of 160 ms or more, `run -n` and `run -w 1` exited with 75, though the lock and every seat were free.

**Cause.** `joining_by()` and `join_deadline()` give a join 1.25 s and two of the region's leases, whatever the round trip.

**Fix.** Every join gets 32 round trips on top of its timeout, or the 250 ms that it had if that is more. A round trip counts as at most 500 ms, so that a stall does not lengthen the wait without bound. To go on for as long as the server answers
was not built, since a join that keeps losing seats would then never time out.

**Test.** `test_distant_run_n_never_gets_free_lock`.

**Cost.** Past a round trip of 8 ms, a join that cannot succeed gives up later.
