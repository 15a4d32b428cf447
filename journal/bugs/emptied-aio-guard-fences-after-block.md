# emptied-aio-guard-fences-after-block

State: fixed.

Found by a model that tested the later fixes of asyncio's fences.

**How it showed.** A commit was cut inside an `async with`. After the block, a revocation refused that task's rows for as long as it kept the guard's name.

**Cause.** Such a guard is empty, and fences until it is unlocked. The block's end passed over empty guards.

**Fix.** It unlocks those too.

**Test.** `test_emptied_aio_guard_fences_after_block`.

**Cost.** None.
