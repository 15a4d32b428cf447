# disk-snapshot-passes-with-no-state-folder

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A lone server had its state folder on the region's disk. That disk went back to a snapshot while the machine stayed up, and a new client was served without five confirmed rows.

**Cause.** Only peers kept a twin of their mark in memory, and only if they had a state folder.

**Fix.** Servers keep twins too, and so does a program with no state folder. That deleted two special cases.

**Test.** `test_disk_snapshot_passes_with_no_state_folder`, by path and served. Tests that take a whole machine back had left its memory alone, and now empty it.

**Cost.** Two more writes to `/dev/shm` for each flush of a server's log.

**What is left.** If the machine restarts as well, this is [a snapshot of the whole machine](machine-snapshot-loses-rows-silently.md).
