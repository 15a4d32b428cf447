# threaded-lock-leaves-child-tasks-unfenced

State: fixed.

Found by a model that tested the interfaces. The release has it too.

**How it showed.** A leader ran inside `with await asyncio.to_thread(office.lock)`. After a revocation its own rows were refused, but those of a task that it had started landed.

**Cause.** The guard counted for the pool's thread, and for the one task that entered it.

**Fix.** A `with` also counts it for its thread, as if it had been locked there.

**Test.** `test_threaded_lock_leaves_child_tasks_unfenced`.

**Cost.** Such a block fences every task of its loop, as any blocking guard's does.
