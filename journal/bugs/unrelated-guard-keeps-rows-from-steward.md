# unrelated-guard-keeps-rows-from-steward

State: fixed through servers.

Found by a model that tested promises 4 and 5.

**How it showed.** A process held a guard of one `Table`, and submitted through another. No row went to the steward. In the simulator, rows for 256 columns take 1,099 ms instead of 34, at a round trip of 10 ms.

**Cause.** `Fence::may_be_sent()` is false for a row that another table's guard binds, since a life can declare only its own rows.

**What was weighed.** At first nothing was built. Sending such rows as the guard's life fails, since that life's own table has its mailbox. The design that seems safe has five parts, and each that is missed lets a deposed leader's row land:

1. The sender has the guard's life declare, and each run names that life. The steward bounces a run whose named life it has seen revoked.
2. A life that has declared is final only with a farewell from every serving office, whether or not it has an opening there. Its sweep waits for the same.
3. The run is listed among the leftovers of the guard's life, so that an unlock or a loss waits for its verdict.
4. A table that gives up on such a run, as at a close, ends the guard's life too.
5. A row that two other tables bind still takes the lock.

That changes D2, D4 and F2, so it needs `spec/office` and a search with two tables first.

A second design was worked out against the code, and not built either. The sender's table hands each run to the guard's table, as one job of that table's own, so no line or protocol changes. But a caller that gives up needs the run's token, which only the other queue has. Both tables' closes, losses and waits for their own guards would also have to know of such jobs. Each slip there makes `settle` or a flush answer wrongly.

**Fix.** The first design was built, with all five parts: see [quick-loans.md](../quick-loans.md#rows-that-another-tables-guard-binds).

**Test.** `LateSteward.UnrelatedGuardKeepsRowsFromSteward`, and the four tests of `RowUnderAnotherTablesGuard`.
