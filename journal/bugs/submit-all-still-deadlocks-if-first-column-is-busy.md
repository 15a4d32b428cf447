# submit-all-still-deadlocks-if-first-column-is-busy

State: fixed.

Found by a model that tried to break the fixes of stewards and outages.

**How it showed.** Two workers each held `orders` for 20 ms, and locked the earlier column `audit` inside that. Two other peers locked only `audit`. A fifth made one `submit_all` for both. In 4 of 4 runs its row was still pending after 18 s or more, and a worker waited 6.8 to 20 s for `audit`.

**Cause.** [The earlier fix](submit-all-deadlocks-with-other-peers-guard.md) took `orders` first and then made one try at `audit`, which fails if that has a queue. The row began again in order with twice the patience, which only lengthened the deadlock.

**Fix.** If that try has failed once, the row from then on queues for the other columns while it holds the obstacle, for as long as its patience lasts. The finder's row now takes 0.4 s, and the longest wait of a worker is 0.1 s.

**Test.** `JointLocks.SubmitAllStillDeadlocksIfFirstColumnIsBusy`.

**Cost.** That wait is out of order, so a peer that locks the same columns in order can be held up for the row's patience. It is at least 200 ms by then, and doubles with each failed round, up to 10 s.

**A lead, by reading.** Only one column is taken out of order. Peers that never rest, and nest three of a row's columns in reverse order, may still keep that row out.
