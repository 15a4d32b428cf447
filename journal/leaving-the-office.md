# When a bounced row goes to the lock

**The problem.** A steward never queues for a column, so a sender whose rows are bounced must at some time queue by itself. One fixed time of 100 ms was wrong in three ways:

| Case | The time was | Bug |
|---|---|---|
| Many senders, one column | Shorter than a round of their queue, which so never emptied | [one-lock-leaves-column-in-a-queue](bugs/one-lock-leaves-column-in-a-queue.md) |
| One sender, thousands of columns, a slow server | Shorter than one verdict took, so one bounce sent each column to its lock | [overload-fills-senders-memory](bugs/overload-fills-senders-memory.md) |
| An `append` among peers that lock in turn | Dozens of grants too long | [append-resent-to-steward-loses-its-turn](bugs/append-resent-to-steward-loses-its-turn.md) |

**Options for the crowd.** The numbers are the simulator's: a round trip of 0.5 ms, a sync of 2 ms, and one hold of a second.

| Option | Result |
|---|---|
| The steward queues | Not built. The office has no seat in the cursor's round, so this changes the lock's protocol and its models |
| The steward says "take the lock" once it has seen one seat own the column twice | Not built. It would tell lockers from senders, which no sender can, but it only samples the record |
| Double the patience whenever a sender meets another that serves | 80 senders recovered. 200 stayed at 2.4 s, since in that scene nobody served |
| Stay out for eight times the last wait, if eight grants had passed | 80, 200 and 400 recovered after one round. A small change of timing then made 80 fail at 3.1 s |
| The same after any wait that ended in a grant | Three of five seeds failed for 80 |
| The same after any wait, and the longest is forgotten slowly | All eight seeds failed, and no row was committed for 4.5 s |
| That, and the steward calls one sender to repair an unclaimed grant | Chosen. Every seed passed |

The worst result gave the answer. We had guessed that a few senders with short waits kept the lock busy. But with everybody away the steward still could not take the column. A holder that serves makes the waiters leave, and can then grant the lock to one that has left.
Only a waiter repairs that, and the old 100 ms had always brought one. So the steward now reads the owner's slot when it finds the same record twice.

A wait counts only up to one steward's commit for each live peer, and 20 ms for each at most. Otherwise a few slow holders would keep a sender away for minutes.

**Options for many columns.** A bounce counts only for a fresh run, and it takes four once a few columns have left. The patience also grows with the square of the visits under way.
A fixed limit on visits was not built, since columns that are held for good would use it up and starve the others.

The first version needed four bounces always, and had no bound of 20 ms. The search then found no call ending for 2 s, among stewards that each left after 15 ms (`swarm/stewards/16`).

**Options for appends.** Queueing at the first bounce always would keep the bound on bypasses. But by reading, a few peers that append without a pause would then keep the steward out for good after one truncation.

| Option | Result, with 8 such peers among 80 senders |
|---|---|
| An append waits like other rows until it has had the lock twice | The steward came back, but dozens of grants passed each of those two |
| It waits only while the steward has seen no grant since the last hold that served | Rows waited for 4.4 s. That holder granted the lock to a ringer that had left, which looked like a new grant and brought all eight back |
| That, and a serving holder checks a ring against its slot, and an append that left the queue for it offers it the row | Chosen. The steward had the column back a few grants after the unlock |
| An append rests after its commit, until the queue has drained | Not built. Its caller would wait for two rounds |
