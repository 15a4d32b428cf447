# exec-on-direct-keeps-lock

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** On `direct` over ramfs, a holder calls `exec`, and the new program maps shared memory. The lock is kept for as long as that program runs.

**Cause, by reading.** With no mark of presence, any shared mapping counts as a sign that the peer may still write.

**Fix.** Anonymous and System V memory no longer count, since neither can be a region.

**Test.** `test_exec_on_direct_keeps_lock`. Its variant with a mapped file is an expected failure.

**Cost.** None.

**What is left.** A new program that maps any file for writing still keeps the lock. Comparing devices and inodes would be unsafe, since a region shows under other numbers through another overlay or another node of its device. A descriptor that `exec` closes is what presence is, and these file systems have none that can be trusted. The seat has a digest of the program's `AT_RANDOM` bytes, which a revoker that may read the process's memory could compare.
