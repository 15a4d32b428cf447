# fence-daemon-dirties-finished-job

State: fixed.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** A fence command left a helper behind, as ssh does with `ControlPersist`. The job succeeded, and its domain was dirty.

**Cause.** The keeper adopts orphans. The fix of [run-kills-its-fence-command](run-kills-its-fence-command.md) knows the fence command's processes only while they are children of its thread.

**Fix.** Once it has forked the command, the keeper marks itself by its soft `RLIMIT_RSS`, which Linux ignores. Whatever it starts later inherits that, and an orphan with that mark is no part of the job.

Sparing whatever lacks the job's mark would have spared a job inside the job, and a command that resets its limits. `RLIMIT_LOCKS` could not carry the new mark, since an enclosing job finds the keeper by it.

**Test.** `test_fence_daemon_dirties_finished_job`.

**Cost.** None that we know of. A helper that changes its user, or a hard `ulimit -m`, brings the old behaviour back.
