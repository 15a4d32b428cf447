# restore-under-run-kills-itself

State: fixed.

Found by the model that fixed [restore-leaves-command-running](restore-leaves-command-running.md), as it read its own change.

**How it showed.** `fablock run pool admin -- fablock restore pool` was killed half way, and so was an `init --force`. The region was left out of service.

**Cause.** Those tools now end the commands of the region's `run`s, and this one was among them. Before that fix it raced its own keeper, which kills the command once its life is revoked.

**Fix.** Both refuse, before anything has changed, if the locks that `run` hands down name that table. A copy has the same table id and names nobody's jobs, so a nightly job can still restore its backup as a trial.

**Tests.** `test_restore_under_run_kills_itself` and `test_a_backup_can_be_restored_under_a_run_of_its_region`.

**Cost.** None. A job that clears its environment is not recognised, and is killed as before.
