# retried-drop-erases-synced-rows

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** By path, a disk refused new pages, and `drop_before(10)` failed with a transient error. The retry succeeded. After a restore, none of the 4,990 rows that had been on the disk was left.

**Cause.** Linux reports a failed write-back to one sync, and takes the pages for clean. So the second sync succeeded, and the drop erased a log whose packed copy the disk had refused. The peer would have noticed by itself, but only within 250 ms.

**Fix.** Every sync of a peer's goes through `PoolFile::persist`. That also asks the descriptor which hears of every refusal since the join, and remembers its answer. So sources' offsets and growths are covered too.

**Test.** `test_retried_drop_erases_synced_rows`.

**Cost.** One more system call for each sync. On an overlay that is a second sync.

**A wrong guess.** Asking alone was not enough. That descriptor is told only once too, so a third try would have passed, and the periodic look would have missed the refusal.
