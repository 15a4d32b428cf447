# appends-keep-steward-from-hot-column

State: fixed, since [the office queues](../loans.md). [An earlier entry](../no-fall-back.md) had the first fix: the steward tells an append of other owners only once there is one ahead of it for every four senders. That needs no crowd, but changes nothing for fewer than four.

**Found by** a model that traced [senders-queue-for-full-column](senders-queue-for-full-column.md), in the same load.

**How it showed.** 64 peers offered 400,000 rows a second through mirrors, and made 120 appends a second and some locks, all at Zipf 0.99. No column was full. These are single runs on 32 cores, both with faults.

| Cores | Median wait, cold columns | Longest wait, the eight hottest | Reclaims |
|---|---|---|---|
| Quiet, faults of peers | 31 ms | 1.2 to 2.6 s in each four seconds | Up to 170 ms |
| A quarter taken by the host, faults of peers and mirrors | 140 ms at first | 26 s, from the first seconds on and before any fault of a mirror | Seven of seven were late: 0.5 to 0.8 s, and 2.4 s near a failover |

The second backlog did drain, about 30 s after it began. A reclaim is a fixed number of round trips, and those were four times as long from the start. How much the backlog added to them is not known.

**Trace.** In the simulator, 62 senders submitted to one column, which also had 13 appends a second and a hold of 200 ms every two seconds. A quarter of the appends had under 200 ms, and so took the lock.

| Round trip and sync | Longest wait in 30 s | The steward had the column |
|---|---|---|
| 2 and 2 ms | 0.7 s | 80% of the time |
| 3 and 5 ms | 3.6 s | 38% |
| 8 and 16 ms | 11 s | 8% |
| The same with no appends, in 20 s | 1.5 s | 78% |

**Cause.** The steward never queues, and needs a free lock for several round trips. An append that it bounces goes to the lock, to keep its turn. One of them gets the lock and serves the others' offers for twelve passes, and then leaves it for the steward.
But the appends that came in those last passes have no answer, so one of them takes the lock first, and serves in its turn. Submitted rows meanwhile stay with the steward, to leave it its chance: for 128 accesses, which was 3.7 s, and for up to 10 s if their sender has lately stood in the queue.

**What was tried.** The waits are those of that scene at 8 and 16 ms. The last two ran on two seeds, and the others on one.

| Change | Longest wait |
|---|---|
| A sender counts only the grants since its first bounce. Or the steward tells of none while a holder serves | The same run, to the millisecond. I had thought that old grants sent appends to the lock, but one that is behind a submitted row goes there at once in any case |
| A sender forgets its time in the queue once a holder has served it | The same run |
| An offer that has no answer goes back to the steward, with either of the first two | 7 to 11 s |
| Those, and an append behind submitted rows waits for the steward too | 5 to 11 s. At 3 and 5 ms it was 1.2 to 3.5 s. It would also let more grants pass an append |
| The steward sends everybody to every second or third holder that serves, or to each | 10 to 30 s, and mostly growing. The steward then hardly ever gets the column, and the holders do not serve every sender |

None was kept. The cure is likely a holder that hands the lock to the office, or an office that queues. Both change the lock's protocol.

**Test.** `HotColumn.AppendsKeepTheStewardOut`, which was an expected failure. After one hold of a second, a row waited 4 to 8.5 s beside 24 appenders, and 1.3 to 1.6 s with none, over 16 seeds.

`CrowdOfSenders.LockersThatLeaveNoGapDelayRows` is the expected failure for what remains.
