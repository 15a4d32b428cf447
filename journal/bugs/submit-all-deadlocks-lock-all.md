# submit-all-deadlocks-lock-all

State: partly fixed. It is fixed where the lockers are separate peers. Among threads of one peer the row lands, but they still stand still for a while.

Found by a model that recorded the core's requests under faults. It came with the second fix of [submit-all-deadlocks-with-other-peers-guard](submit-all-deadlocks-with-other-peers-guard.md).

**How it showed.** Two peers held a column in turn for a second each, and a third repeated a `lock_all` of it and an earlier one. One `submit_all` to both made all four stand in a circle five times, for up to 3.2 s, and took 21 s. With holds of over 10 s it never landed.

**Cause.** One patience served for two waits: that for the later column while the task holds the earlier, and the reverse. It doubled from 50 ms up to 10 s. So the first wait needed many rounds to outlast the queue, and each round made the second, which stops the `lock_all`, twice as long.

**The first fix, which was undone.** Each wait had its own patience. The one in order started again from twice the time that the obstacle's queue had just taken, with no cap. The row then took 4.7 s, with no circle. But if the obstacle's next holder did want the earlier column, the two [stood still for twice the last wait](submit-all-deadlocks-guard-again.md), instead of 100 ms. From its own waits the task cannot tell a slow holder from one that wants a column which the task holds.

**Fix.** The task asks the slots who waits for whom (`lock/waits.hpp`). It waits long in order only after it has seen the holder of an earlier column in the queue of a later one. During that wait a second task reads the slots every 40 ms, and ends the wait if the holder in its way wants a column that the task holds. The cap of 10 s on the patience now grows to twice the longest wait for an obstacle alone, and a call's own limit grows with it.

**Cost.** Two more round trips after a failed try, and the second task's reads. While the row waits its turn it keeps the earlier column, as a `lock_all` does.

**What is left.** A slot speaks for a whole peer. If one of its threads holds the later column while another wants both, that looks just like one thread that nests them in reverse, so the task gives way as before. To tell them apart, a slot would have to name a thread.

By reading, the slots also miss a holder that only polls the earlier column with `try_lock`, or waits for it through a third peer. Beside a `lock_all`, such a one can be kept waiting for twice the last wait. It would stand in the same circle with that `lock_all`.

**Tests.** `JointLocks.SubmitAllDeadlocksLockAll`, `JointLocks.SubmitAllNeverLandsBesideLockAllAndLongHolds` and `JointLocks.ARowThatWaitsItsTurnGivesWayToTheHolderInItsWay`. `JointLocks.SubmitAllStallsThreadsOfOnePeer` is an expected failure.
