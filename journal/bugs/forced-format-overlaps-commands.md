# forced-format-overlaps-commands

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** A job that started just after `init --force` ran beside the old one of the same name.

**Cause.** The format revoked the keepers, which noticed at their next heartbeat.

**Fix.** It calls `end_old_jobs`, as a [restore](restore-leaves-command-running.md) does, after the revocations and before the new table can
be opened. By then the old file has lost its name, so its pool is told not to mind. Reading the seats before the rename would miss a job
that starts between.

**Test.** `test_forced_format_overlaps_commands`, on both back ends and through a server.

**Cost.** As for the restore.
