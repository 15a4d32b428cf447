# live-peers-without-proc-taken-for-exited

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Two sandboxes without `/proc` revoked each other as exited, again and again.

**Cause.** A namespace that could not be read counted as number 0, so all such processes seemed to share one.

**Fix.** Such a process takes a random name for its kernel, and so is nobody's neighbour.

**Test.** `test_live_peers_without_proc_taken_for_exited`.

**Cost.** Its crash is found by its silence, even from the same sandbox.
