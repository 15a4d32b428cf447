# reader-has-another-regions-job-killed

State: partly fixed.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** A user who could only read region A copied its label and table into region B. The next peer of B, which was root's, found A's keeper silent there and killed A's command.

**Cause.** All that names a job is in its region, where a reader can copy it.

**Fix.** A keeper already shows in `/proc`, by a thread's name, that its lock was confirmed within half a lease. No other process can set that name. A peer kills nothing for a silent seat while its keeper runs and shows this. On `direct`, a host also passes over an order for such a keeper if it does not wear this region's badge, which has no test.

**Tests.** `test_reader_has_another_regions_job_killed`.

**Cost.** A keeper that is runnable and gets no processor for a lease holds its lock until it runs, where a neighbour used to kill its job. The copied seat is held up until the real job ends.

**What is left.** `revoke`, `restore` and `init --force` must kill healthy jobs, so on B they still kill A's: `test_revoke_of_a_copied_seat_kills_the_job` is an expected failure. A peer of B also still kills the job while it is frozen, or once its keeper is dead.

**Options.** A secret in the job's name needs a place that a region's readers cannot read, which no format has. The file's identity would do by path, but a job that joined through a server must be killed by a restore of that server's file.
