# packing-stalls-event-loop

State: partly fixed.

**Who found it.** A model that tried to break the fixes of datasets.

**How it showed.** By path, the disk stalled for 3 to 4 s. `submit` blocked for as long, and `aio.submit` stopped its whole event loop. On `direct`, a writer that was killed meanwhile kept the lock until the disk was back.

**Cause.** [A packing now syncs](logs-next-lap-overtakes-its-block.md), and a `submit` makes its first try on the caller's thread.

**Fix.** On a disk, a brief try that may have to pack gives the lock back and leaves the rows to a task, whose syncs have a thread of their own.

**Test.** `test_packing_stalls_event_loop`.

**Cost.** One more grant for each packing.

**What is left.** The reclaim on `direct` waits for every thread of the dead process, and one of those is in the sync. `test_killed_packers_sync_holds_up_reclaim` is the expected failure, and passes on the shim. No fix was tried: the fence would have to prove that a thread in the kernel is only syncing, and can store nothing more. By reading, a brief try can still sync if it is a large append that moves the log's head or [drops half of an earlier one](half-dropped-append-loses-synced-rows.md), or if it meets an abandoned draft.
