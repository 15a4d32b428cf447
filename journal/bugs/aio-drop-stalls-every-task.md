# aio-drop-stalls-every-task

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** By path on a disk, `aio.drop_before` synced 2 GB. For those 2 s no `aio.lock` of the process could be entered or left, and an append to another region was 1.3 s late.

**Cause.** The sync blocked the one thread that all the library's tasks share.

**Fix.** A task has another thread make each sync of a region on a disk, and waits for it as tasks do.

**Test.** `test_aio_drop_stalls_every_task`.

**Cost.** A thread is started for each such sync.
