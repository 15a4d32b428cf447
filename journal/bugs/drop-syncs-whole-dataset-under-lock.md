# drop-syncs-whole-dataset-under-lock

State: partly fixed.

**Who found it.** A model that tried to break the fixes of datasets.

**How it showed.** By path on a real disk, after 2.5 GB of appends, `drop_before(1, timeout=0.1)` took 2.5 s, and another process's append waited as long. A loop of
one append and one drop fell from 4,700 to 160 a second, in one run on a crowded machine.

**Cause.** The fix of [drop-and-power-loss-erase-synced-rows](drop-and-power-loss-erase-synced-rows.md) syncs the whole extent while it has the lock.

**Fix.** `drop_before` syncs the extent before it asks for the lock. The sync under the lock stays, and has only the pages that were written in between.

**A wrong guess.** We first ignored an error of the early sync, since the later one decides. But Linux reports a failed write-back to one sync only, so the later one would have succeeded, and the drop would have erased rows that the disk had refused.

**Test.** `test_drop_syncs_whole_dataset_under_lock`. Its scene `latest-pages` stalls the second sync, and is an expected failure.

**Cost.** One more sync for each `drop_before` by path.

**What is left.** Writers still wait for the second sync, and the dropper's timeout does not end either wait. The drops of a limit of age or bytes sync only under the lock. They come so often that little has gathered, except at the first. Syncing with no lock would need a second hold for the erasure, and a record of how far the log was packed at the sync, since a writer may pack more in between.

**The attempt to break it.** It found [an older loss](retried-drop-erases-synced-rows.md), [a stall of asyncio](aio-drop-stalls-every-task.md) and [a timeout that began twice](drop-starts-its-timeout-twice.md).
