# run-fails-after-server-pause

State: fixed.

Found by a model that tested the servers.

**How it showed.** A server paused for 3 s as a command succeeded. `run` exited with 75, and left the domain dirty.

**Cause.** `Guard::unlock` gives a silent server 2 s, whatever the lease, and the keeper took its failure for a lost lock.

**Fix.** The keeper makes the release itself, with its lease and those 2 s to do it in.

**Test.** `test_run_fails_after_server_pause`.

**Cost.** With the server gone for good, `run` takes a lease longer to exit, and heeds no signal that it can catch meanwhile.

Ignoring the error would have been wrong: the release may not have been sent, and the life ends with it.
