# cut-truncation-is-never-erased

State: fixed.

**Found by** a model that tested every interface.

**How it showed.** A proxy killed a truncator, or stalled its link for 4 s, at each of its packets. Readers saw the rows as dropped and another peer was running, but 35 s later the file still had them. That happened after a killed `Transaction`, and after a stalled `truncate_all`, `drop_before` or `Transaction`.

**Cause.** There were two.

- The search that follows a life's end read a column's head line and its deliveries. A transaction's truncation is committed in a redo, before either changes.
- A call that gives up leaves its life running, so no sweep follows, and nobody searched at all.

**Fix.** The search also reads each column's record, and takes the lock of one whose redo would move its head. The repair then finishes that redo. And a call that a silent server ends after its commit may have begun has its own peer make that search. If that peer closes first, its life is left for a sweeper, as with any chore.

**Tests.** `CutTruncationIsNeverErased` cuts each call short at every round trip. Four of its five tests failed without the fix. `StalledTruncations` now turns the caller's chores off, or its tests would find nothing left to erase.

**Cost.** The search reads three lines for each column, where it read two. A drop that ends in doubt costs one search of all domains, and a close soon afterwards gives a silent server 250 ms more.

**A wrong guess.** A truncation under one guard got the same search at first. Its test passed without, even for a row of 1 MiB, since the erasure of one column travels with its commit. So that was taken out again. A limit of bytes drops in the same way, and the timekeeper already finishes its own drops.

**Not chosen.** A chore that locks only the call's own domains would read less. But it would take those locks even when nothing is left, and keep a close waiting for up to 10 s in an outage.
