# slow-repairer-fenced-in-outage

State: fixed.

Found by a model that traced a rare failure of [another bug's test](append-keeps-lock-through-outage.md).

**How it showed.** Two appenders both stopped on a healthy stripe while stripe 0 was out, just after a steward had let go of their column.

**Cause.** One appender's sweeper revoked the other's repair life for being slow. The healthy stripe then refused the repair's write. But the revocation could not complete without stripe 0, so that life's flag kept everybody out.
The repair had taken only 22 ms. The sweeper's own wait of 2 s for stripe 0 counts towards the age of a flag that it has seen before.

**Fix.** A flag's age starts again when the beats cannot be read. No repairer is fenced while any stripe has been silent for a second, since no revocation could complete.

**Test.** `OutageOfStripe0.HasNoSlowRepairerFenced`. Without the fix, neither peer gets the lock. No test has the outage on a third stripe.

**Cost.** After an outage, a repairer that has stopped may keep others out for another 100 ms.

**What remains.** By reading, a repairer that is fenced as an outage begins still stops its domain until the outage ends. Judging a repair life by the revocations on the domain's own stripe would end that, and was not tried.
