# unlocked-backup-ignores-its-wait

State: fixed.

Found by a model that tested large regions and overload.

**How it showed.** `backup --no-locks` runs through a server with thousands of domains. It takes four round trips for each, and overruns `-w`.

**Cause.** Two loops went through the domains one by one. They shared no round trips, and never looked at the deadline.

**Fix.** Both use the loop that the rest of the backup does. The case's 20,000 columns took 1.0 s.

**Test.** `test_unlocked_backup_ignores_its_wait`.

**Cost.** None.
