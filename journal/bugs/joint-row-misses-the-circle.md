# joint-row-misses-the-circle

State: fixed.

**Found by** `JointLocks.SubmitAllDeadlocksLockAll`, when a change of timing turned it red. It then failed for three seeds of eight.

**How it showed.** Beside a peer that kept calling `lock_all`, a `submit_all` needed a third try, and so a further round of holds.

**Cause.** Out of order, the task gave the other column a try with no time, and at once asked whether its holder wanted the column that the task had. A holder that had only just won had not said so yet.

**Fix.** That try lasts 32 accesses. All of twelve seeds then pass.

**Test.** The same, unchanged.
