# backup-ignores-deadline

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `back_up(path, timeout=1)` did not return until the paused server did.

**Cause.** Only its waits for locks had the deadline. Its tasks had neither that nor their caller's interruption.

**Fix.** Each of its steps has the bound, and an interruption reaches the tasks. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** `SilentCall.BackupIgnoresDeadline` and `test_backup_ignores_deadline`.
