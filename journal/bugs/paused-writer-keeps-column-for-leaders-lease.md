# paused-writer-keeps-column-for-leaders-lease

State: open.

Found by a model that tried to break the fixes of fences.

**How it showed.** A process led through a table with a lease of 30 s, and appended through one with 0.2 s. Paused in an append, it kept the column for the longer lease.

**Cause.** It came with the fix of [second-tables-row-lands-after-takeover](second-tables-row-lands-after-takeover.md), which locks the column in the guard's life.

**What was tried.** Nothing was built. Borrowing only a life with a shorter lease would bring the wrong answer back for every other revocation, and that is worse than this delay. `independent()`
avoids it.

The column's hold must stop when either life is revoked, and neither revocation may end the other life: the leader was promised its lease, and `Takeovers.SecondTablesRowLandsAfterTakeover` requires that the writer's life goes on.
So it needs a third life, which the guard's revocation ends and the writer's lease can end alone. A repair life of the guard's seat is such a one, but a slot can name it only for a repair. A fix therefore changes the lock's protocol.

**Test.** `Takeovers.PausedWriterKeepsColumnForLeadersLease`, an expected failure.
