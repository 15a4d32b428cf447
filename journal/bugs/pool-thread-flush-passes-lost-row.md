# pool-thread-flush-passes-lost-row

State: fixed.

Found by a model that reviewed the manual, which excused it.

**How it showed.** A thread of a C++ pool heard of a lost row in one job. It then flushed for the row's own sender in another, and succeeded.

**Cause.** A flush tells each thread of each loss once, and nothing says which job a thread is running.

**Fix.** A `FlushMark` is a place in the table's log of losses. A flush since a mark fails for every later loss, whoever was told. Making every flush fail for ever after one loss would break the programs that deal with a loss and go on.

**Tests.** `Flushes.AMarkFindsALossThatItsThreadHasHeardOf` and `Flushes.AMarkHidesNoEarlierLoss`.
