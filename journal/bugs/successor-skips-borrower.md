# successor-skips-borrower

State: fixed. It was never released.

**Found by** the fault search, as nine grants past a waiter among eight peers: `swarm/stewards/631/8/1000`. The model of turns has no deaths, so it could not show this.

**Cause.** A lent record's cursor is already past its borrower. A steward died just after writing one, and its successor lent the column again from that cursor.

**Fix.** Whoever finds a lent record counts from its borrower, as a repairer already did.

**Test.** `LoanCutShort.SuccessorSkipsBorrower`.
