# The grid, credit and the start

[The sender's tick](tick.md) has what came before. [A later entry](steward-pace.md) changed the doubling, the passes and the start. This one has what the large load added, where 256 peers send to 12 stripes and a packet costs 50 µs of a core.

Figures marked as the trial's are from throwaway code on one machine, with each change switched off alone. The product's own were taken on a machine with two or three times as many busy threads as cores, so only its counts and the simulator's times mean much.

## The grid

A relay can join only packets that leave together, and peers share nothing but their host's clock. So a busy link sends at multiples of its step on that clock. That also replaced the departure time that a peer's links shared.

| The trial | Off | On |
|---|---|---|
| A fixed step of 16 ms. A host's µs for a row; requests a second for each peer and stripe | 5.9; 88 | 4.4; 62 |
| Its price: a stripe's p50 and p99, ms | 21, 40 | 35, 56 |
| The steward looks six times in a step. Its µs for a row; packets a second | 1.05; 4,000 | 0.83 to 0.90; 1,900 |
| Four looks, and not six: a leader's packets a second | 4,400 | 4,000 |

A row waits half a step to leave, and then a whole number of steps for its verdict. So the step should be as short as the servers can afford.

| Option | Verdict |
|---|---|
| A fixed step for each size of crowd | It costs a quiet sender a step and a half for nothing |
| Powers of two | 256 senders fall just between 8 and 16 ms |
| **The old share, rounded to 2, 3, 4, 6, 8, 12 and so on** | Chosen. It keeps 4 ms for 64 and gives 12 for 256. A link that has saved some of its share sends at once, as before |

A step doubles while answers are late by half of it, so that slow and quick links still meet. The steward's looks spread out to a quarter of a step only as its rate nears 200,000 rows a second.
In the simulator, 60 senders at 4,000 rows a second had a p50 of 10.1 ms before and 10.2 after.

On 44 machines, leaders got 36,000 to 64,000 packets a second at the start and after a change of leader, where joined ones would be 5,300. By reading, a link left the grid when it only polled in a stall, and when it made up for a late wake-up. Both now stay on it, and a loaded steward counts its senders over 500 ms, since those that wait for credit send nothing. A test shows the grid, but the packets were not counted again.
Putting a quiet link's polls on the grid too made a simulated hand-over cause 74 calls, where its test allows 68, and was taken out.

A loaded steward with four passes in flight waits until one lands, or until 384 KiB have gathered. A pass writes a record for each column, so a larger one costs less for a row. That gain is only reasoned: four pairs of real runs drowned in noise. In the simulator it costs at most 0.2 ms of a wait of 12 or 48.

## Credit

In overload, timed resends and full rings made more work. 256 rings of 1 MiB are also more than a leader keeps.

| Rule | Was |
|---|---|
| A steward has at most 4 MiB of passes in flight | 16 passes of any size |
| Senders whose parcels wait over 150 ms share 16 MiB | Each filled its ring |
| Senders that wait count as senders | 256 were counted as 15, which shortened their ticks |
| While the steward beats, a sender that has waited writes only its head again, and in a crowd only after 500 ms | It wrote its oldest 8 KiB after 50 ms |
| The steward's line of load names the rings that have holes, and their senders write everything again | They recovered 8 KiB at a time |
| The steward's signs are read every 100 ms, or once two ticks have brought no verdict | 128 bytes in each poll, which was 9 for a row |
| In a region for 128 peers, the steward beside the leader has 220 ms | 50 ms until its first late beat. One late beat on a machine that loses cores would otherwise bounce a whole crowd's rows. Neither a successor nor the repairer of a guard waits for that, and `LateSteward.ALargeRegionsPausedStewardDelaysNoReclaim` checks the second |

In the trial, credit cut one stripe's resends at 1.4 M rows a second from 5,384 to 12 and 18. Its gain in rate was within the noise.

A steward cannot see a hole where an older parcel of the same size lies in the place of a lost one. So the fourth timed resend still repeats the oldest parcels.

**A mistake.** At first a sender judged the lag by its oldest undecided parcel alone. In overload its parcels are decided together, so it then saw no lag and filled its whole ring. A run on 44 machines pointed to it: rows spent as long in no known phase as they did waiting for a pass, 690 ms each. It now also goes by the last parcel that was decided. That this was the whole cause was not shown.

## The start

At its first row every peer connected to every stripe, shook hands, opened its mailbox and watched the office.

| The trial, first second's p99 in ms | Off | On |
|---|---|---|
| Links made ready beforehand, with two stripes and TLS | 1,216 | 412 and 469 |
| No watchers at a cold start; counting late senders for a second; touching the servers' memory | | No gain that could be measured |

The trial got ready when a peer opened 256 columns at once. The product does so when a program in a crowd makes a `Receipts`, which says that rows will come, and needs no call from the table's layer up into the sender's. It reuses the link's own preparation, so nothing new is sent.
The benchmark now makes its `Receipts` before the load starts, as a program would. One that never makes any starts cold.

What remains is the taking of columns. Each needs four strict round trips, behind the passes, and nearly every parcel of the first second names a new one. In the simulator, 32 peers that began with 100,000 rows a second for 5,461 columns had a first second's p99 of 148 ms.
On starved servers each of those round trips took 50 ms or more, and the last columns came after 2 s. The steward cannot take a column ahead of its first row, since it reads no catalogue.

## A renewal that failed

By calculation a steward at 400,000 rows a second uses up its allowance of pages about twice a second, and then waits for an answer behind its passes. So we had it ask ahead, on the passes' link, after each 16,384 pages.
In the simulator, with 200,000 rows a second and round trips of 8 ms, the p50 went from 69 ms to 2,986. The cause was not traced. Without it the p99 there is 81 ms, so the stall that it was to cure did not show. `bench/alternatives/allowance-ahead.patch` has the code.

## The steward's time for a row

A profile of 64 peers at 200,000 rows a second for 5,461 columns showed that the steward's own code mostly waited for memory. Over half of `write_frames` was two loads: the column, and its record. So each loop over a pass now fetches a few columns ahead, and only the lines that it uses.

| ns for a row, in the steward's loop and its passes; two pairs of runs | Before | After |
|---|---|---|
| | 1,008 and 1,026 | 713 and 560 |

The whole process went from 2.6 and 3.4 µs to 2.5 and 2.7 on that crowded machine. Those builds also differed by other changes to a pass, and by the larger passes above. In each pair the later build's waits were longer, while the machine's load was rising; all were backlogged.
The rest is the kernel's, copies of rows, and checksums. No other function takes a twentieth.
