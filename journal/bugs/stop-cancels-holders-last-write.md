# stop-cancels-holders-last-write

State: fixed. It came with the fix of [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md).

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** Eight workers each wrote a last checkpoint after a `Stop`. With no fault, three to six got `unavailable` and a dirty domain.

**Cause.** The write waited for another thread's unlock in code that was written for rows, which gives up at a stop.

**Fix.** A change through a guard has a wait of its own, which heeds neither a stop nor the 2 s that it allows a silent server. Every unlock now ends by itself. The wait gives up after 10 s, for an unlock that is waiting for this very thread.

**Test.** `FailedUnlock.StopCancelsHoldersLastWrite`.

**Cost.** Behind an unlock that meets a silent server, a write or a growth can end about 4 s late.
