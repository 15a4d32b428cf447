# checker-missed-a-life

State: fixed. The mistake was the simulator's, and the library was right.

**How it showed.** One seed of the stewards' search said that a row "was committed after its peer was swept".

**Cause.** The search notes the columns' tails once a process is dead and all its lives are swept. It learned of a life when that life first opened a lock, which every writer once had to do.
In this run a peer was revoked, rejoined, sent its queued rows to the office as its second life, and was killed. The checker knew only the first life, which had been swept. A steward committed the row 7 ms after the kill, and 2 ms before the second life was even revoked.

**Fix.** The checker learns of a life when it wins its seat. The rule itself is unchanged.

**Test.** `SimChecker.KnowsOfALifeThatHasOpenedNoLock`.
