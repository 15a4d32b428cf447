# later-call-passes-abandoned-append

State: fixed. No release had it. The fault search of stewards found it.

**How it showed.** An `append` timed out with an unknown outcome while its row lay in a steward's mailbox. The same peer's next `append_all` took the lock and committed, and the first row landed after it.

**Cause.** A call that takes the lock itself waited only for the column's earlier submissions. That was enough while rows were offered only to a lock's holder, since taking the lock ends such an offer. A steward can take the column afterwards, and commit.

**Fix.** Such a call waits for every earlier job of the column that has outlived its own call while it was offered. A table's `flush` still waits for submissions alone.

**Test.** `AbandonedAppends.AreNotPassedByALaterCallThatTakesTheLock`, on memory and through a server. Both orders were wrong before the fix.
