# thread-pool-flush-eats-loss

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** On `multiprocessing.pool.ThreadPool`, a flush that nobody waited for used up a loss, and the next one there succeeded. The release has it too.

**Cause.** [Jobs became callers](pool-worker-flush-fails-for-ever.md) only where a context or a future marks their end, and that pool has neither.

**Fix.** Its job is known by the numbers in its worker's frame.

**Test.** `test_thread_pool_flush_eats_loss`.

**Cost.** Before Python 3.13, reading those numbers keeps the job's arguments alive until that thread's next submit or flush, or its end.
