# frozen-state-folder-blocks-joins

State: open.

Found by a model that fixed the marks, as a lead. It was shown later.

**How it showed.** The state folder's file system was frozen, as for a snapshot. `fablock append` to a region on another disk waited until the thaw. Peers that have joined [go on](frozen-state-disk-revokes-peers.md).

**Cause.** A join and a close write the second mark on the caller's thread.

**Why it is open.** A thread of its own would free the join, but not the program. A write to a frozen file system cannot be interrupted, so the process could not exit until the thaw, and no call tells an ordinary user beforehand that one is frozen. Only
a process that is left behind would do. A join that went on without that mark would also lose the witness against a disk that goes back just then. Nothing was built.

**Test.** `test_frozen_state_folder_blocks_joins`, an expected failure.
