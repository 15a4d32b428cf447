# search-for-job-silences-neighbour

State: fixed.

Found by the audit on a crowded machine, and traced by a model that looked for tests that fail by luck.

**How it showed.** On `direct`, a healthy peer with a lease of 200 ms was killed, with no stall on record: once in a whole audit, and in 1 of 124 runs of that scenario. Both came just after another peer's end.

**Cause.** A peer watches its next neighbour for an exit. If that is a `fablock run`, the watch's thread then searches every process for what is left of the job, even after a clean end. Meanwhile the roster changes, and the heartbeat's thread
dropped the watch, which joined that thread. So the peer was silent until the search was over. That time grows with the machine's processes and its load, and has no limit if a read in `/proc` blocks. On other back ends it cost the peer its locks.

We had guessed at the heartbeat's batch priority. A build that took that thread's stack whenever it was 60 ms late showed otherwise: of 23 beats that took so long, in 30 runs, 21 were asleep, and every stack that we read was in this join. None had that priority.

**Fix.** The heartbeat asks the watch to wind down, and destroys it at a later beat, once the search is over. The same holds for the search that precedes a silent job's revocation. A search that is no longer wanted stops at the next process,
unless it has found and stopped some of the job. The thread is not detached, since a program that exited then would leave those stopped.

**Test.** `test_search_for_job_silences_neighbour`, whose search never ends. It fails without the fix.

**Cost.** It made [joiners-restart-job-search](joiners-restart-job-search.md) worse, until that was partly fixed. Otherwise none. Closing a table, and the start of the next life, still wait for a read that blocks.

**Since 0.4.** A watch no longer searches. Each try at a job has a thread of its own, which the heartbeat keeps until it is over.
