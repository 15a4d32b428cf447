# rejoined-run-kills-its-own-job

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A link broke for 38 s just as `run` was joining. It joined again and started its command, which was killed a lease later with nothing wrong.

**Cause.** The first life stayed in its seat, since its revocation never reached the server. Both lives showed the same name for their job, so whoever found the first one silent killed the second one's command.

**Fix.** Through a server, each try that may have stranded a life changes the job's name. By path a revocation cannot be lost, and `direct` works the name out from the process, so there it stays. A peer also kills nothing for a silent life whose keeper shows that it has a confirmed lock.

**Tests.** `test_rejoined_run_kills_its_own_job`.

**Cost.** It costs nothing. The name has nine bits for this, so it repeats after 512 failed tries. Only the second rule guards that case.

**What failed.** The first test had an outage of 38 s, and passed without the fix, since its client was still there to revoke the life. It now waits for that client's threads to end.
