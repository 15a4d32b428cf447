# long-write-in-outage-ends-life

State: fixed.

**Who found it.** The manual stated it as a limit.

**How it showed.** A guard wrote 32 MiB to a server that had been paused. After 2 s the life ended, with all its other locks.

**Cause.** A store never timed out. It went on queueing, and 16 MiB of unanswered writes end the life, so that memory stays bounded.

**Fix.** A store of over 64 KiB times out once 8 MiB are queued. Its callers already survive a store that fails halfway, as on a full disk. Shorter ones are left as they were, since the lock and the mailboxes count on theirs being queued.
So a single call of hundreds of writes of up to 64 KiB can still reach the limit.

**Test.** `TwoStripes.LongWriteInOutageEndsLife`. The test of the limit itself now piles up short writes.

**Cost.** Of such a write only the start may land. The guard is dirty, as after any write that fails.
