# stopped-run-overlaps

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With both processes of `run` stopped, the command ran on beside a next owner in another PID namespace.

**Cause.** Only the front continued a stopped keeper.

**Fix.** The keeper keeps postponing a timer that sends it SIGCONT a quarter of a lease later. Once continued, it treats the stopped front
as it always has.

**Test.** `test_stopped_run_overlaps`, with no other peer.

**Cost.** A timer, set at each look. A debugger, or SIGSTOP in a loop, can still keep the keeper from running.
