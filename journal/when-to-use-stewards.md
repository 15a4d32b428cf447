# When a peer uses a steward

## The problem

A steward is much faster under load, but an idle append through a lone server must stay at 2 round trips. Starting a steward takes about 50, and a row through one that runs in a sender takes about 5.
Nothing may be set up, or know the load beforehand.

## Through servers

| Question | Choice | Reason |
|---|---|---|
| When to start | Eight columns wait at once, eight meetings with other writers in a second, or the sight of a delegated record | The first catches a stream before it has started hundreds of visits. The second catches one hot column. The third brings in the quiet peers, which would otherwise take columns away from the steward |
| Who waits for the start | After meetings, nobody: rows keep their old way until a steward serves | The old way copes with a few columns |
| A column that somebody holds | Send again for 100 ms or 128 round trips, then queue for the lock | Senders that queued at once would keep the queue full, and the office never queues. Senders that never queued would have no bound on bypasses |
| Emptying that queue | The first to get the lock serves the others for 12 passes, and leaves | One hand-over for each sender takes longer than their patience, so they would come back for ever |
| A full or deleted column | The rows take the lock | A visit knows which rows of a run still fit, and words the error |
| Packing a dataset | The steward tells one sender, at three quarters of the log, and goes on committing the others | Packing inside the steward would stall its other columns for about ten round trips. Telling every sender would put them all in the lock's queue |

The patience was first 100 ms alone. Through mirrors 2 ms apart, a truncation and the two hand-overs take just that long. In the simulator all 16 senders then queued, and each served nobody for 12 passes in its turn: the longest wait was 1,196 ms.
With 128 round trips, and no serving by a sender that had to stay in the queue, it was 145 to 151 ms in three seeds. The two changes were not measured apart.

## Electing a sender

At first every waiting sender contended for the office's seat. Its splitter has no winner when many arrive together, which is just how they arrive, and the losers' pauses double.
Now they first pick a nominee by Fischer's lock on a volatile line. That costs three round trips with no disk, and a wrong pick only brings the old contest back.

| Simulator: 16 peers, 100,000 rows a second, mirrors 2 ms apart | Until each of two stripes had a steward | p99 in the first second |
|---|---|---|
| All contend | 0.11 and 3.1 s | 3,112 ms |
| One nominee | 0.12 and 0.12 s | 142 ms |
| Mailboxes between pairs, for comparison | | 89 ms |

The same symptom had a second cause, which was first blamed on the election. The benchmark wraps each peer's `Fabric`, and the wrapper did not pass batches on. So volatile writes became plain ones.
A steward in a wrapped sender saw them, and one beside the leader did not.

## On memory

[A later entry](stewards-on-memory.md) has how stewards came to be used there. At first the path worked, but no peer started it, because it had not shown a gain on real processes. These are single runs, with every row forced through the offices.

| | Visits | Stewards |
|---|---|---|
| Simulator, `serial`, 64 peers, 4 M/s: p50, p99 | 0.008, 0.035 ms | 0.22, 1.7 ms |
| `shm`, 8 peers, 1 M/s offered, on a crowded machine: rows a second | 946,000 | 708,000, with two stewards |
| The same: processor time for a row | 5.5 µs | 4.4 µs |

The simulator charges nothing for code, yet stewards were near a p99 of 2 ms at half of the 8 M/s that is wanted. A steward shared its thread with its own peer's sending.
On `direct` an office has no seat, so a sender did not serve there at all.
