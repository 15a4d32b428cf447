# peer-inside-job-dies-without-doubt

State: fixed.

Found by a model that tested [the rule](../proving-that-a-job-ended.md) without having written it.

**How it showed.** Both processes of `run` were killed, and the host's only peer was a worker of the job with fewer rights than the rest. Another host took over beside the job.

**Cause.** The worker killed itself with the job, and the doubt was written only after that attempt.

**Fix.** A peer that is a part of the job kills nothing until the seat has a doubt.

**Test.** `test_peer_inside_job_dies_without_doubt`.
