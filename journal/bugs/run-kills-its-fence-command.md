# run-kills-its-fence-command

State: fixed.

Found by a model that tested the core.

**How it showed.** A job ended while its keeper was fencing a dead host. The fence command was killed as a leftover, and the job's domain
marked dirty.

**Cause.** Every descendant of the keeper counted as part of the job.

**Fix.** The kernel lists children by thread, and gives orphans to the first. So the job is what lies beneath the first thread, and the
children of the library's threads are spared.

**Test.** `test_run_kills_its_fence_command`.

**Cost.** A daemon that a fence command leaves behind is an orphan, and still counts as the job's.
