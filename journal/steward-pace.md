# The start, the step and a backlog

## The problem

On 44 machines at 3 M rows a second, a typical row took 98 ms where a round trip is 2. The first second committed under half of its rows, and the longest wait then grew for 18 s. At 4 M the rate halved.
[The table](where-the-time-goes.md) blamed the start, and the first suspect was the taking of 5,461 cold columns a stripe.

## What was measured

A steward printed its rows, its held columns, its queue and the age of its oldest pass five times a second. The machines' own meters gave each second of the runs that had been made.
On one machine, 32 network namespaces stood for the hosts, each with a relay and eight peers. That machine had up to three times as many busy threads as cores, so its times show only shapes.

| Finding | How it showed |
|---|---|
| **Taking the columns is cheap.** | With 64 peers at 250,000 rows a second it cost the steward about 50 ms of a core in all. 5,037 columns were held after 300 ms, and the longest wait was 95 ms |
| It is slow only where round trips are | A parcel waits three and a half strict round trips for a new column, and until about 300,000 rows have come most large parcels have one. With starved servers, senders for stewards and passes of 100 to 400 ms, that lasted 4 s |
| **The 18 s were not the start's.** | Four of the twelve stripes had a p99 of about 300 ms. The worst one's leader lost two cores throughout. After the first second the hosts' deficit hardly grew, and yet the longest wait grew by 0.85 s each second |
| A busy column starved behind a backlog | A column's turn was one run of at most 64 KiB, and a round of all columns lasts as long as the backlog. The hottest column needs 75 KB a second from each sender. So it fell behind whenever a round took a second |
| The link for parcels was cold | A `Receipts` opened the mailbox by the main link. The link that carries parcels called its three mirrors and shook hands only at the first row, 3,072 times at once |
| The step was not 12 ms | It doubled once answers were 6 ms late, and a link also sent only twice in a parcel's wait. But most of that delay is the host's own burst, and half of that wait is the steps. Both grow with the step, so it settled at 36 to 48 ms, by calculation from the phases |
| The steward stood still to ask for room | It counted a page for each column of each pass, and has 65,000 between two answers. At the large load that is under half a second, by calculation. The question then waited behind every pass in flight |

## What changed

| Change | Reason |
|---|---|
| A link's step doubles only for a delay beyond one step, and its pace leaves three steps out of a parcel's wait | The feedback above. Among 256 senders the step is 24 ms from a delay of 18, 48 from 24, and 96 from 36. So a server that is really behind still gets an eighth of the packets |
| A loaded steward makes two passes in a step where it made four, and has three small ones in flight | A pass costs three mirrors their packets, syncs and wake-ups. It adds about 1.5 ms to a row |
| Beyond 1.5 MiB, no pass is posted while the oldest is 100 ms late, or 25 ms while columns are taken or lent | The limit was 4 MiB, which on a slow leader is 160 ms for each of a lock's round trips |
| A write that continues a column's page asks for no room | The allowance is then spent by verdicts and new pages alone, in about 3 s |
| Opening a crowd's mailbox connects the link for parcels | No handshake is left for the first row |
| A column whose run of small rows was full keeps its turn, for up to 16 runs | Rows leave in about the order in which they came. Large rows still get one run, so they cannot hold up small ones for a megabyte |

## What it gained

Three servers, three stripes and 256 peers on 32 hosts, at 250,000 rows a second for each stripe. The later run has all but the last change, and also the trunks, the quiet heartbeats and the steward's Unix sockets. Each is one run, in ms.

| | p50 | Queued | Sent | Judged | Committed | Answered | p99 |
|---|---|---|---|---|---|---|---|
| Before | 78.9 | 18.7 | 6.2 | 12.8 | 23.7 | 18.1 | 243 |
| After | 29.7 | 10.1 | 2.5 | 4.1 | 8.3 | 5.3 | 124 |

The first second's p99 was 143 ms. **The changes were not timed one by one.** The queued and answered phases are mostly the step's, and the others owe as much to the servers' lighter load.
These are each change's own effects in its test, which are counts.

| Change | Without | With |
|---|---|---|
| A link's packets a second among 256, with answers in 14 ms and verdicts in 60 | 42, by calculation | 83 |
| MiB posted behind a stalled disk while a column is taken | Up to 4 | 1.7 |
| Of 3,500 rows in a backlog, those that were answered no later than the 500 of a busy column that came first | All | Under 3,000 |

## On 44 machines

With every change of this page, and the stage's others, one run carried 3.97 M rows a second, with no timeout and no violation. **It misses all three Musts for the wait.**

| ms | p50 | Queued | Sent | Judged | Committed | Answered | p99 | The first second's p99 |
|---|---|---|---|---|---|---|---|---|
| Before, at 3 M/s | 98 | 23 | 7.6 | 18 | 26 | 22 | 3,825 | 3,792 |
| After, at 4 M/s | 51 | 8.5 | 5.7 | 10 | 17 | 11 | 734 | 1,051 |
| Must | 40 | | | | | | 100 | 500 |

Two stripes began with leaders on slow machines, and have a sixth of the rows. Of six hosts, five had 65 to 81% of their first second's rows answered within it. The sixth had 14%, and why is not known.
A peer's loop took 0.49 of a host's cores where it had taken 0.40, for a third more rows and about three times the packets. The mixed load fills the hosts, so that cost is the next to cut. By a rough estimate over half of it is paid for each packet of a link, at about 35 µs.

## Overload on two cores

One stripe's three mirrors and its steward were pinned to two cores of the crowded machine, with their files in memory, and 256 peers sent through 32 relays for 5 s. *After* is the code of the later run above. Each figure is one run, and no audit found a violation.

| Offered a second | Code | Committed a second | The servers' µs for a row | Packets a second | A pass's commit, ms | p99, ms |
|---|---|---|---|---|---|---|
| 150,000 | Before | All | 8.6 | 15,200 | 7.4 | 374 |
| | After | All | 4.7 | 5,700 | 4.5 | 281 |
| 500,000 | Before | 305,000 | 5.1 | 15,200 | 132 | 3,876 |
| | After | 393,000 | 3.9 | 11,100 | 45 | 2,693 |

So a row costs less behind a backlog, and nobody was revoked. The highest rate that those cores hold was not searched for, so **the Must of 90% of it at twice the load is not checked.**
At 500,000 one host still committed only a third as much in its first second as in its second. A start into overload is as slow as it was.

## A machine's passes

With 24 stripes, six servers of four cores collapsed at only 0.8 M rows a second. Each had 24,000 packets a second, and ten threads waiting for a core. A steward gathered by its own stripe's rate, which was 33,000, so each of a machine's four made hundreds of small passes a second.
Every pass costs three machines about eight packets and a sync. So the stewards of one process now add up their rates, and each gathers for as many times longer as there are stewards with a crowd, up to the senders' step. On a larger machine the time shrinks with its cores.

| 24 stripes, one run each on different machines | Offered a second | Committed | Packets a second on a busy server |
|---|---|---|---|
| Six servers, with limits and followers: before | 0.8 M | 0.38 M, counting the drain | 24,000 |
| After | 0.75 M | All | Not tabled |
| Twelve servers: in separate processes, as in stage 2 | 4 M | 2.84 M | 17,500 |
| After | 4 M | 2.72 M | 12,900 |

The later runs also have other changes to the logs, and the first of them the change below. **So this change was not timed by itself.** The last run's servers had far more of their time stolen.

## A start with limits

With limits on its columns, a steward that had a backlog committed about 1,500 rows every 30 ms: one parcel from each sender in a round trip. It took all the new columns at once. But it read a column's limits only when a run for it came again, or was next to be judged. Behind a backlog nothing comes, since the senders have no credit.
So the start never drained if anything else slowed it, and each change of leader began it again. A column is now moved in as soon as it is taken, and a full one begins the search for its first drop then.
In the simulator, 16 parcels for 16 new columns took 30 round trips, and take 10. With one sender and large parcels the change gains nothing, which is why no test had shown it.

## What failed

**A bound of 25 ms at all times.** On a leader that lost 1.7 cores, passes took 61 ms and about 1.4 MB were in flight. Parcels waited 350 ms for a pass while half a core was idle, so the bound was that stripe's rate. A machine that stalls needs a deep queue. The longer bound was not timed by itself.

**Asking for the allowance ahead, a second time.** [The first try](grid.md#a-renewal-that-failed) asked on the passes' link, so this one used another. `SlowMirrors.RowsForManyColumnsFallBehind` then waited 1,550 ms, where it allows 500. The cause was again not traced. Counting fewer pages needs no question at all.

**Doubling the step at a delay of one step, up to 48 ms.** It would serve a lightly loaded crowd as well, but gives an overloaded server twice the packets. It was dropped unmeasured.

## What was not built

| Idea | Why not |
|---|---|
| Taking every column of the stripe once a rush begins | The steward learns a column's generation and origin only from a run |
| A first look at a column by relaxed reads | It would save one round trip of three and a half, and needs a change to the model |
| Larger passes behind a backlog | From 512 KiB to 1 MiB, a row's share of a column's two writes falls from 0.31 to 0.23. That is 0.15 µs of 7, by calculation |
| One loop for all of a peer's stripes | With trunks a peer already makes one write for a tick. In two profiles of 8 peers on 12 stripes, the switches between tasks and their waits took 1 and 5% of a host, and no function of ours had 3%. Both are rough, since some of those peers were also the stewards |
| Less of the steward's own time | It is 0.2 of a server's 2.3 cores. A third of that is cache misses in three loops over a parcel's runs, and in reading the rows for their frames. `bench/alternatives/skip-ready-parcels.patch` skips two of those loops when every parcel has just come and found its columns ready. In two pairs of runs the steward's own code took 0.60 and 0.58 µs a row without it, and 0.55 and 0.48 with it. That is 1% of a server, for one more rule in a loop that loans also use |

A parcel's cycle behind a backlog is still two polls and a send, of up to 96 ms each. With 16 MiB of credit, that bounds an overloaded stripe at about 450,000 rows a second, by calculation.

## A thousand held columns

`OverloadedSender.FewOfManyHeldColumnsGetATask` had become slow in the simulator's reads. By the time it was profiled, loans had replaced that path, so the old cause stays unknown.
Over half of its time was now the steward's review of its loans, which went through all thousand at each step. With 128 loans or more, reviews are now 2 µs apart for each. The test took 8.7 s of a core, and takes 2.0.

## Tests

No existing test changed. The new ones are `SendersTick.ACrowdKeepsItsStepUntilAServerFallsBehind`, `SendersTick.ACrowdsFirstRowFindsItsLinkConnected`, `OverloadedSender.ABusyColumnSendsSeveralRunsInItsTurn`,
`OverloadedSteward.PostsLittleBehindAPassThatIsLate` and `BatchesOverANetwork.AskForNoRoomInThePagesThatTheyContinue`.
