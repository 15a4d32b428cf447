# fence-daemon-dirties-finished-job

State: open.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** A fence command left a helper behind, as ssh does with `ControlPersist`. The job succeeded, and its domain was dirty.

**Cause.** The keeper adopts orphans. The fix of [run-kills-its-fence-command](run-kills-its-fence-command.md) knows the fence command's processes only while they are children of its thread.

**Not fixed yet.** The job's mark could tell them apart, but a job inside the job has another mark.

**Test.** `test_fence_daemon_dirties_finished_job`, an expected failure.
