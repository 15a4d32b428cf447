# joiners-restart-job-search

State: fixed.

Found by a model that tested the fixes of calls and jobs.

**How it showed.** Both processes of `fablock run` were killed, on a crowded machine where two or three short-lived peers came and went. With a lease of 6 s the takeover took a median of 3.3 and 6 s, against 0.24 s with no such peers.
The job was always dead before the grant.

**Cause.** Each peer watches its next neighbour. A joiner that sat down between took the watch over, and the search that was under way was dropped. The joiner began again, and left. Since
[the heartbeat no longer waits for a dropped search](search-for-job-silences-neighbour.md), that search did not even finish its scan.

**Fix.** A watch whose search has begun is kept until it ends. That also deleted the list of former watches.

**What was left.** A peer that closes still drops its search, and a lasting peer begins one only in a moment when no joiner sits between. With 2,000 other processes and eight peers that each stayed 10 ms, four takeovers took 7 and 22 s in all.
Without the fix, the first had not come after 30 s in either of two runs. Having every peer of the host watch a `run` would end that, but there was no time to test it.

**Test.** `test_joiners_restart_job_search`, an expected failure that rests on luck. It has no such crowd, which would slow every other test's searches, so no test in the suite shows the part that is fixed.

**Cost.** A search may go on beside a joiner's.

**Since 0.4.** A peer keeps the watch on any neighbour that it has seen exit, and [the search](../proving-that-a-job-ended.md) costs one system call for each process of its user. The test is no longer an expected failure.
