# thaw-leaves-script-stopped

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** After one pause of the server, a job under `script` never ended, and kept its lock.

**Cause.** `script` reads the SIGCHLD of its child's stop after the thaw, and stops itself as it would for Ctrl-Z. No order of the stops prevents that.

**Fix.** For 5 s after a thaw the keeper continues any parent that it thawed and that has stopped again, unless the whole job is suspended.

At first that also undid the freeze of a `run` inside the job, whose lock was in doubt. A review of the change found it. The keeper now leaves alone whatever is beneath another that is freezing.

**Test.** `test_thaw_leaves_script_stopped` and `test_outer_thaw_runs_inner_frozen_job`.

**Cost.** Somebody who stops just such a parent in those seconds finds it continued.
