# submit-all-deadlocks-lock-all

State: open. A fix was tried and undone.

Found by a model that recorded the core's requests under faults. It came with the second fix of [submit-all-deadlocks-with-other-peers-guard](submit-all-deadlocks-with-other-peers-guard.md).

**How it showed.** Two peers held a column in turn for a second each, and a third repeated a `lock_all` of it and an earlier one. One `submit_all` to both made all four stand in a circle five times, for up to 3.2 s, and took 21 s. With holds of over 10 s it never landed.

**Cause.** One patience served for two waits: that for the later column while the task holds the earlier, and the reverse. It doubled from 50 ms up to 10 s. So the first wait needed many rounds to outlast the queue, and each round made the second, which stops the `lock_all`, twice as long.

**What was tried.** Each wait had its own patience. The one in order started again from twice the time that the obstacle's queue had just taken, with no cap. The row then took 4.7 s, with no circle.

**What a fix needs.** The row gives up its first place, so more than one round passes it. From its own waits the task cannot tell a slow holder from one that wants a column which the task holds. Only asking the lock who waits could tell, and that was not built.

**Why it was undone.** If the obstacle's next holder did want the earlier column, the two [stood still for twice the last wait](submit-all-deadlocks-guard-again.md), instead of 100 ms.

**Test.** `JointLocks.SubmitAllDeadlocksLockAll` is an expected failure. It counts 17 grants where 15 would do, and fails above 21.
