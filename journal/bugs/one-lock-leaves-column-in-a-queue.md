# one-lock-leaves-column-in-a-queue

State: fixed.

Found by a model that tested large clusters.

**How it showed.** 200 peers submitted to one column through mirrors. After one hold of five seconds, rows waited 1 to 20 s for as long as the load lasted. In the simulator, rows of 80 senders still waited 1.0 to 1.4 s three seconds after the hold.

**Cause.** A bounced row went to the lock's queue after 100 ms, which is less than one round of a queue of all the senders. The steward never queues, so it never got the column back.

**Fix.** A sender that has waited in the queue stays out of it for eight times as long. The steward also notices a grant to a waiter that has left, and sends one sender to repair it.
[Leaving the office](../leaving-the-office.md) has the five versions that were tried.

**Test.** `LateSteward.OneLockLeavesColumnInAQueue`, with and without eight peers that append without a pause. It passed with each of eight seeds for 80 senders, and of three for 200.

With 200 real processes on a busy machine, the steward had the column back when we first looked, 4 s after the unlock. The backlog took about as long, and rows then waited as before.

**Cost.** Rows for a column that others lock without ever leaving it free now wait up to nine times as long as its queue takes. Recovery still takes one round of the queue where the region has no room for mailboxes: 2.5 s for 200 senders in the simulator.
