# job-search-reads-strangers-environment

State: fixed.

Found by a model that tested the fixes of `run`, as a lead.

**How it showed.** Each search for a job opened the environment of every process that it might read. Such a read waits for that process's memory, as `ps` does behind a dead NFS server, and the job's lock waits for the search.
Only the read was shown: a real stall would have stopped every `ps` on a shared machine.

**Cause.** The environment was asked first, and what might tell against it afterwards.

**Fix.** It is [asked last](../finding-a-job.md), and only of a process that has inherited something of some job. A revoker without `CAP_SYS_NICE` also asks those whose parent is in another process group, unless they lead their own.

**What was left.** One of those, or one that feigns a mark, can still hold a search up for as long as its memory is stalled. Only a helper process could give such a read up.

**Test.** `test_job_search_reads_strangers_environment`, which failed before.

**Since 0.4.** [No search](../proving-that-a-job-ended.md) reads any environment.
