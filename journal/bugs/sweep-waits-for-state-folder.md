# sweep-waits-for-state-folder

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A survivor took about a second to free 4,096 domains on ext4, and had about 3,000 left after 250 ms. In `/dev/shm` it had none left.

**Cause.** [The fix for restarted containers](restarted-container-misses-disks-rollback.md) made each `complete()` wait for the thread that writes the state folder. A sweep did so at every domain, though it confirms nothing.

**Fix.** The sweep's threads only ring for that thread, as the heartbeat does. Whoever answers a caller next waits for their writes too.

**Test.** `test_sweep_waits_for_state_folder` counts how often those threads sleep while they free 1,000 domains. It was 1,239 times before, and 5 times afterwards. The sweep was not timed again.

**Cost.** None.
