# cron-job-never-frees-dead-holder

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A holder died with its container. Jobs that used `-n`, or a `-w` shorter than the lease, never ran again.

**Cause.** Silence was counted only within one process.

**Fix.** A try that gives up writes each peer's beat, and when it first saw it, to the user's state folder. The time is the steady clock's,
beside the boot and time namespace that it belongs to. A later try revokes a peer whose beat has not moved for its lease. The server may
have been away in between, so the peer first gets a second more to beat. Waiting out the lease would have broken `-n`, and a watcher left
behind dies with its container.

**Test.** `test_cron_job_never_frees_dead_holder`, and `test_run_n_spares_a_holder_that_is_paused_within_its_lease`.

**Cost.** Three reads and a small file for each try that gives up. For tries that keep no state folder, and short-lived
programs that use the library, see [stateless-tries-never-free-silent-holder](stateless-tries-never-free-silent-holder.md).
