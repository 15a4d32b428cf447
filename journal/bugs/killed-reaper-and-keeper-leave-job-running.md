# killed-reaper-and-keeper-leave-job-running

State: fixed.

Found by a model that tried to break the fixes of `run`.

**How it showed.** A `run` that had inherited a child said that it had ended the command, but the worker ran on beside the next owner.

**Cause.** Such a front adopts no orphans, and counts on the keeper, which had been killed with the reaper.

**Fix.** That front kills the job's cgroup, and then ends the job by its marks with the function that a peer would use. It gives up the seat only if the kernel proves the end.

**Options.** Adopting orphans always would be simpler. But the orphans of the inherited child would then be killed as the job's.

**Test.** `test_killed_reaper_and_keeper_leave_job_running`.

**Cost.** None for a sound run. A job with no cgroup is still missed if the region does not answer, since the marks come from the seat. That is [the case of all three processes](../outliving-the-keeper.md#what-cannot-be-fixed-without-the-namespace), with one kill fewer and an outage more.

**The attempt to break it.** A tester found nothing in `run` with 180 pauses of the server and 16 kills of the reaper. It did not kill the reaper and the keeper together.
