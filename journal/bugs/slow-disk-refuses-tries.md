# slow-disk-refuses-tries

State: fixed.

Found by a model that tested the clients.

**How it showed.** With a server's disk at 260 ms a write, the only peer's `try_lock()` was always `busy`.

**Cause.** The server's "working" replies did not count as a sign of life for a waiting caller.

**Fix.** They do, for up to a second more than the stripe's recent writes explain. See [Slow servers and silent ones](../patience.md).

**Test.** `SlowDisk.SlowDiskRefusesTries`, with syncs of 260 ms, 600 ms and 2 s. `TwoStripes.AStalledDiskOrServerStillEndsAWaitAndTeachesNoPatience`
keeps the other side.

**Cost.** A deadline could be a second later behind a disk that had just stalled, [until that was narrowed](stalled-disk-outlasts-deadline.md).
