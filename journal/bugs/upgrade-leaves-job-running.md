# upgrade-leaves-job-running

State: fixed.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** Both processes of a released `fablock run` were killed, to stop the old programs for an upgrade. The first new `run` migrated the region and got the lock, while the old command ran on.

**Cause.** The fix of [seat-names-another-regions-job](seat-names-another-regions-job.md) changed how a job's processes are marked. The migration looked for the new mark, found nobody, and took the job for ended.
That fix's author had seen it, and proposed an upgrade step. A step that is forgotten gives two commands at once, so it is no fix.

**Fix.** A job's name also matches format 2's mark. No new job has one, so only a job that the release started can still be named from another region.

**Test.** `Jobs.UpgradeLeavesJobRunning`. The tester's script, with a real build of the release, failed before and passes now.
