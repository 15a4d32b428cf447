# second-table-passes-dead-guard

State: fixed. [The process is now the owner](../fences.md) of its guards, and the second table asks about the first while it holds the column. What follows is the record from before that.

**Who found it.** A tester, a model, saw it once. The model that followed that lead made it repeat.

**How it showed.** A thread held `leader` through one `Table`, and had a column of a second `Table` of the same region. The first was revoked, and another process took the lead. The thread kept its dead guard, and its append through the second landed.

**Cause.** Each `Table` is a peer with lives of its own, and a guard fences only the rows of its own peer.

**What was tried.** Every append, submission and truncation asked the region whether any guard that its caller has through another table had been revoked. This bug's test then passed, and it was taken out again:

- Four other tests failed, among them the release's `ColumnCrash.ATokenIsAnsweredAfterItsRowIsErasedUntilItsColumnIsGone`. In each, one thread acts for a deposed peer and for its successor, which has every right to append. No call says which of the two a thread means.
- It is only a look before the call. The row is written in the second peer's life, which the revocation does not end, so a pause after the look still lets it land late.

Only to refuse every row through another table while any guard is held would close that, and it would break programs that work today. A [tie](../../docs/leaders.md#tied-columns) across two tables is refused for the same reason.
The manual has always asked for one `Table` a process.

**Test.** `test_second_table_passes_dead_guard` and `SecondTable.*`.
