# timed-out-reads-cost-the-locks

State: fixed.

Found by a model that tested the servers.

**How it showed.** Peeks of 1 MiB kept timing out while the server was away for 3 s. The next small write ended the life.

**Cause.** The limit of 16 MiB of queued writes was checked against the whole backlog, which counts the answers that reads expect.

**Fix.** A stream counts its unanswered writes apart, and only those end a life. Reads are still bounded by the whole backlog.

**Test.** `TwoStripes.TimedOutReadsCostTheLocks`. Its first version used peeks, and passed without the fix: the simulator's fabric splits a peek into
steps, and the first timed out with nothing large queued. It now queues the reads itself.

**Cost.** None.
