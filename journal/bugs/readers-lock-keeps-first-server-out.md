# readers-lock-keeps-first-server-out

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A user who may only read held a shared lock on a file of format 3 whose last peer had been killed. The file's first server was refused for as long as that user liked.

**Cause.** On such a file any shared lock may be an old peer's.

**Fix.** When that would refuse it, `fablock serve` first opens the file as a peer. The upgrade goes by heartbeats, fences the dead, and fails if an old peer is alive. After it the writers' lock decides.

**Test.** `test_readers_lock_keeps_first_server_out`. It was not tried beside a running program of format 3.

**Cost.** A start on a locked file of an earlier format takes 2 s longer. An old peer that is silent for its lease is revoked by that start, as by any new peer.

**What is left.** A reader's `flock` still holds off the upgrade from format 1.
