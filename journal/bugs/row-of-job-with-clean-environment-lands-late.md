# row-of-job-with-clean-environment-lands-late

State: fixed.

Found by a model that tried to break the fixes of `run`.

**How it showed.** Under `env -i`, a dead job's row landed after the next command had read the column.

**Cause.** The fix of [killed-jobs-row-lands-under-next-run](killed-jobs-row-lands-under-next-run.md) knows a job's peers only by `FABLOCK_HELD`.

**Fix.** The command also gets its lock in a soft `RLIMIT_RSS`, which Linux ignores and every child inherits. It has room for the domain and 29 bits of the table's id. A peer with no `FABLOCK_HELD` takes its lineage from there.

**Options.** Revoking every exited peer of the host covers neither a killed keeper nor a dead machine. The job's existing mark says only that a process is in some job, so each dirty `run` of the region would have waited for such a peer.

**Test.** `test_row_of_job_with_clean_environment_lands_late`.

**Cost.** `ulimit -m` shows a huge number in a job, where it showed `unlimited`. With no environment only the innermost of nested locks is known, and none if the user has set that limit.
