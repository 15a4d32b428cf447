# run-misses-hidden-processes

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Under `hidepid`, `run` waited for ever for a leftover that it could not see.

**Cause.** The keeper knew that it had a child, but looked for its number only in the listing of `/proc`.

**Fix.** It reads its own list of children: see [respawning-command-survives-revoke](respawning-command-survives-revoke.md).

**Test.** `test_run_misses_hidden_processes`.

**Cost.** None.
