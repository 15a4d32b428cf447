# pool-threads-flush-confirms-lost-row

State: fixed.

Found by a model that ran the known losses and wrong answers on the real programs.

**How it showed.** Two requests each submitted a row on their own threads, and left the flush to one worker thread. The first request's row was refused. The other request's flush was served first, and
failed. The first one's then succeeded.

**Cause.** A flush told each thread of each loss once, though the row's sender had not heard of it.

**Fix.** A flush reports every loss that has not been dealt with, even one that its thread has heard of. A loss is dealt with when its sender has flushed, its receipt has been read, or
`forget_losses()` is called, which C and C++ now have too.

**What was tried.** We considered repeating a loss only while its sender's thread lives, which would spare a `main` that flushes for workers that have ended. But a request's thread that queues its
flush and ends makes the same calls, and would be told that its row is stored.

**What is left.** A pool's thread that submits for one job and flushes for another is the row's sender, so its next flush succeeds. Those are the calls of a single thread that hears of a loss and goes
on, [so no rule can tell them apart](../flush-and-order.md#the-rule). It needs a `FlushMark`.

**Test.** `Flushes.PoolThreadsFlushConfirmsLostRow` and `Flushes.ForgettingLeavesAnUnreportedLossToItsSender`.

**Cost.** After a loss, a thread that flushes for others must call `forget_losses()`, or its flushes go on failing.
