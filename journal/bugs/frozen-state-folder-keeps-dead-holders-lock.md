# frozen-state-folder-keeps-dead-holders-lock

State: open.

**Who found it.** A model that tested the operator's tools.

**How it showed.** While the state folder's disk was frozen, a waiter of the same host got a dead holder's lock only at the thaw. The holder was the killed keeper of a `fablock run`, on any back end, or any peer on `direct` over a disk.

**Cause.** By path, the dead process's thread for the marks is in a write that nothing can interrupt, so nobody sees it exit. Through a server that write is a child's, but the reaper adopts the child, and waits for it as for a part of the command.

**A fix to try.** Nothing was built. The marks could be written by a child too. The reaper would then have to tell such a child from one that frees the region's pages, which it must wait for, and they carry the same mark.

**Test.** `test_frozen_state_folder_keeps_dead_holders_lock`, an expected failure, shows the keeper by path.
