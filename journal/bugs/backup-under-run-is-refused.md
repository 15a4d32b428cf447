# backup-under-run-is-refused

State: fixed.

Found by a model that tested the clients.

**How it showed.** `fablock run pool nightly -- fablock backup pool FILE` always exited with 64.

**Cause.** The backup waits briefly for each lock to find the long holds. A wait for the enclosing `run`'s own lock is refused as a deadlock, and the backup
passed that on.

**Fix.** That refusal counts as "held", so the domain is copied as a long hold and named.

**Test.** `test_backup_under_run_is_refused`.

**Cost.** Such a backup polls that record for up to a second.
