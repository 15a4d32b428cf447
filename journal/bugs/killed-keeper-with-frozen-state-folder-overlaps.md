# killed-keeper-with-frozen-state-folder-overlaps

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** By path, the state folder's disk was frozen, and the keeper of a `fablock run` was killed. Another host took the lock after the lease, and the command's child wrote 20 times beside it, though the reaper was well.

**Cause.** The keeper's thread for the marks was in a write that nothing can interrupt. So the keeper could not be collected, and the reaper acted only on that.

**Fix.** The reaper already looks at the keeper eight times a lease. It now also kills the command if the keeper's first thread is exiting. That covers a keeper that is stuck on any disk.

**Test.** `test_killed_keeper_with_frozen_state_folder_overlaps`.

**Cost.** One more read of `/proc` at each look. The lock is [still not freed until the thaw](frozen-state-folder-keeps-dead-holders-lock.md), for a waiter of the same host.
