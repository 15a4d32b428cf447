# slow-disk-shuts-out-joiners

State: fixed.

Found by a model that tested the clients.

**How it showed.** With the server's disk at 350 ms a write, no process could join, while those that had joined went on.

**Cause.** A seat goes to its callers after one whole beat, and no beat fitted in its 500 ms and the usual patience.

**Fix.** The same as for [slow-disk-hides-dead-holder](slow-disk-hides-dead-holder.md). The reported scene joins in 6.3 s.

**Test.** `SlowDisk.SlowDiskShutsOutJoiners`. In the simulator, whose syncs vary, the old code passes at 600 ms, and
fails only at
2 s.

**Cost.** None of its own.
