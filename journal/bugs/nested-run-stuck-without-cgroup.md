# nested-run-stuck-without-cgroup

State: fixed.

Found by a model that tested [the rule](../proving-that-a-job-ended.md) without having written it.

**How it showed.** With no cgroup, the death of one process of an outer `run` left an inner one's lock to an operator.

**Cause.** The outer one killed both processes of the inner one, and told nobody that it had collected their job too.

**Fix.** It leaves word for each keeper that it has killed, and revokes those of its own region as it gives up its seat.

**Test.** `test_nested_run_stuck_without_cgroup`.
