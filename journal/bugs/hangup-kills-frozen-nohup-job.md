# hangup-kills-frozen-nohup-job

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** A job ran under `nohup`, and its server and its terminal went away together. `run` killed the command and left the domain dirty, though the server was back within the lease.

**Cause.** A frozen command cannot act on a signal, so the keeper ends the job in its place for the four that usually ask for that. It never asked whether the signal was ignored.

**Fix.** A signal that `run` was started ignoring ends nothing, and nor does a hangup that the command ignores, as with `run -- nohup ...`. At first the command's word counted for all four. A test objected, rightly: SIGTERM is how an operator
gets rid of a frozen job.

**Test.** `test_hangup_kills_frozen_nohup_job`.

**Cost.** None. A command that catches SIGHUP to reload its settings is still ended by one while it is frozen, since nobody can tell what a handler would do.
