# failed-fence-revokes-leader

State: fixed.

Found by a model that tested the core.

**How it showed.** A worker crashed while its host's leader was paused for a moment. Another host ran its fence command, which failed. The leader woke up revoked.

**Cause.** `HostFence::fence` asked for the end of every life on the host before it ran the command, and a request cannot be taken back.

**Fix.** It reads the lives before the command, and posts them only after a success. The early requests were meant to keep those lives from attaching afterwards. But each had attached already, so its process was there before the command began,
and a life that was only asked for has its request.

**Test.** `test_failed_fence_revokes_leader`.

**Cost.** None.
