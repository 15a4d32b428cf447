# reader-has-another-regions-job-killed

State: partly fixed.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** A user who could only read region A copied its label and table into region B. The next peer of B, which was root's, found A's keeper silent there and killed A's command.

**Cause.** All that names a job is in its region, where a reader can copy it.

**Fix.** A keeper already shows in `/proc`, by a thread's name, that its lock was confirmed within half a lease. No other process can set that name. A peer kills nothing for a silent seat while its keeper runs and shows this. On `direct`, a host also passes over an order for such a keeper if it does not wear this region's badge, which has no test.

**Tests.** `test_reader_has_another_regions_job_killed`.

**Cost.** A keeper that is runnable and gets no processor for a lease holds its lock until it runs, where a neighbour used to kill its job. The copied seat is held up until the real job ends.

**The operator's commands.** `revoke`, `restore` and `init --force` must kill healthy jobs, so on B they still killed A's. They now end the seat's lock first, and then ask the keeper to look at its own seat: see `platform/job_inquiry.hpp`.
A keeper that still has its lock after that sits elsewhere, and says so by a thread's name. Silence is no answer, so the clock decides only when a job is killed, never that one is spared. `revoke` reads its eviction again after an answer, since a late write can wipe it.
The test is `test_revoke_of_a_copied_seat_kills_the_job`, for all three commands. A keeper that runs but is cut off now delays its job's kill by up to 5 s, or half its lease if that is less.

**What is left.** A job whose keeper cannot answer is still killed: one that is dead, stopped, cut off or of an earlier release. A's own peers would kill most of those too. `test_copied_seat_kills_the_job_of_a_dead_keeper` is the expected failure.

**Options.** A secret in the job's name needs a place that a region's readers cannot read, which no format has. The file's identity would do by path, but a job that joined through a server must be killed by a restore of that server's file.
Simply waiting until the keeper stops showing its lock as confirmed would hold up the revocation of a cut-off keeper for half a lease, which may be minutes.

**Why no fix is possible for a job that joined through a server.** Let its keeper be dead, and let an operator revoke its seat in a file B that has A's bytes, but another identity. In one run the operator has moved A to B and served it with `--moved`, and the job must be killed. In the other a reader of A has written those bytes into B, and it must be spared.
The reader can write all that the move would have, the ledger included. Marks may be missing in both, and the job's processes are the same, since a dead keeper has learnt nothing of a move. So the revocation does the same in both, and two commands that overlap are worse than one that is killed.

By path that argument fails, since a moved file must be restored as a copy. The command's descriptor could bear its file's identity. That was not built: a revoker would have to judge each process by itself, or any user could feign the sign and so have a job spared.
