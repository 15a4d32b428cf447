# pool-worker-flush-fails-for-ever

State: fixed.

Found by a model that tested the fixes of flush.

**How it showed.** An executor's worker submitted and flushed on its own thread, and one row was refused. Every later flush on the pool failed, and a worker that resent its rows stored each three times.

**Cause.** [The rule](../flush-and-order.md#the-rule) first made each *flush* on a pool's thread a new caller, while the submit was the thread's. So that sender could never hear.

**Fix.** The job is the sender and the hearer. It is kept in the thread's context, and ends with that context or with the executor's future. Guards and the order of rows stay the thread's: a job that took them over would unfence a program that locks in one job and appends in the next.

**Test.** `test_pool_worker_flush_fails_for_ever`.

**Cost.** A submit on an executor's thread asks whether its future is done.
