# A crowd's rows stay with the steward

## The problem

On 44 machines, format 5 kept some rows waiting for 15 s at a quarter of the target. Each peer's first eight rows took their columns' locks, so hundreds queued at the hottest columns. An office never queues, so it stayed out, and its bounces sent more senders to the queue.
A lock, a large row or a dataset's packing set off the same collapse on one machine.

A throwaway trial showed what was to be had. Its figures are p99s in ms, from single runs.

| Trial | Falling back | Not falling back |
|---|---|---|
| Real processes: the first second of 256 peers on one stripe; locks taken | 1,309; 1,056 | 265 to 282; 0 |
| The same peers at 200,000 rows a second, with 30 locks, truncations, appends and two-column rows a second on the eight hottest: rows | 3,599 and 1,539 | 252 and 227 |
| Its locks | 1,883 and 763 | 78 and 66 |
| Simulator: 62 senders, 60 appends and 8 holds a second on one column, three seeds: `submit` | 2,371 to 3,277 | 120 to 240 |

That trial had no bound on the grants that pass an `append`, and the office cannot yet queue. So the work was to keep its gain and promise 5 together.

## What was built

| Rule | Reason |
|---|---|
| With a steward standing by and 16 live peers, the first row goes to the office | Below that the old start does no harm, and a lone writer keeps its two round trips. The trial had 8. The number was not tuned |
| An `append` with under a second does not start the link | The steward may have to take the office first, and the call would end in doubt |
| A bounced row waits for 128 round trips, plus one commit for each live peer | A queue of senders has then emptied before any of them returns to it. This replaces the memory of each sender's last wait in the queue |
| A bounce tells of other owners only once the grants that have passed the office, and the waiters, number a quarter of its senders | See below |
| An `append` behind submitted rows waits too, unless some caller's deadline is near | It used to queue at the first bounce, which was one cause of [appends-keep-steward-from-hot-column](bugs/appends-keep-steward-from-hot-column.md) |
| With 16 senders the office never stays away from a column, and keeps one that has come back for four steps and two passes, up to 80 ms | Otherwise it is lent again before a bounced row has come back |
| One sender at a time is sent to repair a column. After four, all go | Some columns, such as one of plain bytes, can never be served |
| One sender is sent to a record that has stood still for 250 ms, and another each time that doubles | The steward cannot tell a long hold from damage, and rows now wait for seconds before they look for themselves |
| In a crowd a visitor serves offers only if lockers have kept the office out | A serving holder stays for 128 round trips after its last row |
| From the fourth bounce, one short run goes until it is committed | A hold of a second on the hottest column would have 24 MB sent again every 30 ms. That is calculated |

## When an `append` queues

None of the losing options was built. They failed on paper.

| Option | Why not |
|---|---|
| At the first news of a grant, as before | One hold sends every appender to the queue, and their own grants then send the next ones |
| Never | Lockers with no gap pass it without limit |
| After N/8 grants, counted by the sender | With nearly all peers locking, those grants come on top of a whole round of the queue |
| Once the lock has passed from one holder to a second | It is strict, but two lockers that happen to meet set off the collapse |
| **By the steward's count of grants and waiters** | Chosen. A long queue is reported at the first look, as before. A short one lets few grants pass. With fewer than four senders nothing changes |

The steward has no roster, so it takes its senders for N, which errs towards queueing. It reads every seat's slot only in a crowd, and only for a column that others have.
The bound can be exceeded by up to a quarter of the senders, if three quarters of all peers begin to wait just as an `append` leaves the office. The promise counts from the announcement, as it did.

## What it gained

The simulator, with three mirrors 2 ms apart and a sender as the steward. 60 peers submit 4,000 rows a second to 64 columns, 30% of them to one, which four others hold for 5 ms at a time. Each figure is one run of 3 s, in ms.

| Holds a second | Format 5: p50, p99, longest | Now |
|---|---|---|
| 0 | 10.1, 14.5, 39 | 10.2, 14.9, 38 |
| 8 | 10.6, 113, 194 | 10.8, 115, 160 |
| 30 | 11.7, 1,288, 2,073 | 11.8, 252, 1,141 |

On real processes, 64 peers with 5,461 columns took about 190 locks for their first rows, and now take none. Times there said little, since the machine was far overloaded.

## What is left

- Lockers that leave no gap keep submitted rows waiting for up to 5 s among 256 peers, and the rows then queue. Serving is what empties that queue, so it cannot go before the office can queue itself.
- Patient turns stay for the same reason: appends that no holder can serve would otherwise keep the queue full for good. So does the growing patience of a sender with many visits.
- An office with fewer than 16 senders still stays away from a column that is locked often, and memory is unchanged.
- In a crowd that sends very seldom, a row now pays for the steward's taking of its column, where it took a free lock. That was not measured.

## A wrong guess

The first test of gapless lockers waited 2 s, where one wait at the office should have been the most. A sender that left the queue to offer its rows forgot why it had left the office. If the offer was refused, it went back there and waited again.

## Tests that changed

| Test | Change |
|---|---|
| `HotColumn.AppendsKeepTheStewardOut` | It was an expected failure, and now must pass its old limit |
| `LateSteward.GuardedRowsReclaimLateOverSlowRoundTrips` | An expected failure that the new tick made pass by luck, at 245 ms. Round trips of 3 to 5 ms gave 227 to 308. It now takes the worst of 4, 5 and 6 ms, under the same ceiling |
| `SendersTick.*` | They no longer pass a `SharedDeparture`, which has gone. No limit changed |
| The fault search's check of promise 4 | [It timed a reclaim that had already happened](bugs/checker-awaits-finished-reclaim.md) |
