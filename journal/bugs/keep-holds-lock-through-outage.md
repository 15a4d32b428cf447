# keep-holds-lock-through-outage

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** `keep()` is called while stripe 0 is out. It holds its column's lock until the outage ends.

**Cause.** Under the column's lock, `keep()` read the announcement of retention and rang the timekeeper's bell twice. All of those are on stripe 0.

**Fix.** It rings only while it has no lock. The first guess, to announce before locking, was not enough: the timekeeper finds a column by its annex, which only a holder can make, and it must know of the column before the limits are stored.
So a column's first limits take two holds, with the ring between them. Later limits take one hold and need no stripe 0. The last ring only hastens the timekeeper, and is given up if stripe 0 is silent. See [Waiting with no lock](../waiting-with-no-lock.md).

**Tests.** `test_keep_holds_lock_through_outage`, and the rows for `keep` in `tests/calls`.

**Cost.** One more grant for a column's first limits.
