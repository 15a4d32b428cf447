# other-threads-flush-hides-lost-row

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** One thread's row was refused. A second thread flushed and was done. The first thread's own flush then succeeded.

**Cause.** That of [flush-confirms-lost-rows](flush-confirms-lost-rows.md). It shows that the flushes need not overlap, which rules out a counter in each flush.

**Fix.** See [flush-and-order.md](../flush-and-order.md).

**Test.** `Flushes.OtherThreadsFlushHidesLostRow`.

**Cost.** The same.
