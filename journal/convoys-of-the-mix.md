# Why the mixed load falls behind

**The whole mixed load still has not held on separate machines.** Four things that made a backlog feed itself are gone. What is left is a convoy of joint rows, and we found no cure for it within this protocol.

## How we knew

On 44 machines at 2 M rows a second, the mix committed 0.73 M, with 14.8 million timeouts. Stewards were quick, and hosts sent 427 bytes for each committed row, where a plain load takes 86. Without its locks, truncations and joint rows the mix held. The 5 hot holds and 20 joint rows a second collapsed it by themselves.

One machine collapsed in the same way, but with up to 365 threads waiting for its cores it could not tell two designs apart. So the figures below are from the simulator: `fablock-loans --peers 64 --trip-ms 2`, which now has wide rows and appends with a timeout of 2 s. It charges no processor time. Each figure is one run, in ms. Runs near saturation differ by a factor of two between seeds, so small differences mean nothing.

## What changed

| Change | The loop that it breaks |
|---|---|
| **Order.** A joint row tries five times to take the busiest column last, and its first read may take 16 times as long | One read of over 40 ms, or one wait of 0.64 s, sent it to the order of indices. It then kept the hottest column through three more loans, so the next row waited longer |
| **Round.** In a crowd the office lets the lockers finish their round for four times as long | It cut in after three grants, and each turn costs four writes. That left the lockers 7 grants a second where they want 11 |
| **Appends.** In a crowd whose rows are behind, a late `append` times out at home | It queued for the lock, and so did its sender's other rows |
| **Looks.** Among more than 64 peers, only the heir reads the slots. Waiters nap for up to 4 ms, and repeat their requests less often | Every look read up to 16 KiB from the leader that commits the rows |
| **Trial runs.** In a crowd, a backlog that bounces once is not sent again until 1 KiB has been committed, and a large row rests longer unless an `append` waits behind it | Every loan had each backlog sent four times |
| **Turn.** A trial run, or one of 32 KiB, does not count as its sender's turn | A sender got 1 KiB in a turn, and its backlog came just as the column left |

Each by itself, with writes of about 29 ms: `--sync-ms 14 --rows 3000 --wide-rows 8000 --appends 160 --seconds 6`.

| p99 | The hottest's rows | Other rows | Hot `lock` | Hot joint row |
|---|---|---|---|---|
| Stage 3 | 6,165 | 1,834 | 6,304 | 7,163 |
| Order | 4,410 | 1,106 | 3,013 | 5,739 |
| Round | 2,701 | 957 | 1,649 | 4,937 |
| Appends | 5,993 | 1,834 | 6,146 | 7,351 |
| Trial runs, from 8 KiB and with no rest for large rows | 10,809 | 2,553 | 8,811 | 11,606 |
| Order, round and appends | 2,413 | 955 | 1,649 | 4,116 |

Trial runs lose by themselves, since the turn then ends at the trial. They save bytes, which the simulator does not charge for. So they came only together with the turn.
These start from the last line above, with writes of 16 ms and `--sync-ms 8 --wide-rows 45000 --seconds 5`.

| The hottest's rows, p50 and p99 | Seed 2 | Seed 3 |
|---|---|---|
| Before | 679 and 1,998 | 132 and 961 |
| Turn | 489 and 1,970 | 133 and 909 |
| Turn and trial runs | 445 and 2,207 | 121 and 823 |

The looks act only among more than 64 peers. With 96, and writes of 20 ms, the hottest's rows had a p99 of 2,063 in stage 3, 1,053 with the first three changes, and 1,527 with the looks too. The other rows had 1,577, 631 and 615. An heir now needs one more round trip, and the simulator does not charge for the bytes that are saved.

**On the 44 machines,** the first four changes were run together at 1.5 M rows a second. No steward was revoked, where peers had revoked them before. There were 18,732 timeouts. But only 0.77 M rows a second were committed, with a p99 of 19 s, and hosts still sent 376 bytes for each. The last two changes came after that run.

## The convoy

In that run one stripe committed its busiest column's rows only every 2 to 4 s. A joint row holds its other columns while it queues for the busiest. About 0.75 rows a second want both of the two hottest columns. Once the hottest's round takes 0.8 s, those rows alone fill 60% of the second column's time. Its queue then holds up rows that have the third, and so on down the ranks. This is by calculation, and the simulator's slowest joint rows did wait for columns other than the hottest.

The hottest column is wanted for about 24 writes a second: one for each of 5 holds, and three for each of 6 joint rows. So a round has no bound once a write takes 40 ms, and the convoy begins at about half of that. Only a joint row that needs no loan would end it.

## What failed

| Idea | Result |
|---|---|
| The turn lasts for up to 600 ms while runs of 8, 32 or 56 KiB come | The hottest's median fell from 679 to between 92 and 157, but its p99 rose from 1,998 to between 4,672 and 5,610. Longer rounds feed the convoy. With 250 ms the p99 was 3,463 and 3,680 |
| Parcels never wait for a loan | The other rows' p99 fell from 1,199 to 430, and the hottest's median rose from 679 to 1,189 |
| Parcels wait for as long as the lock moves | The hottest's p99 was 1,988 and 796, against 1,998 and 961. It stops the whole stripe for longer, which the simulator does not charge for |
| Twice the credit | No change, since the credit did not bind in those runs |
| Popular columns are taken hottest first, so that none is held in a hotter one's queue | Worse on each of four seeds, for columns within 3.5, 6 and 12 times the busiest's bytes. With the first, the hottest's p99 went from between 2,381 and 6,415 to between 4,644 and 11,042 |

`bench/alternatives/longer-turns.patch` has the switches for the first four, and `popular-columns-first.patch` the last.

## Wrong guesses

- **The walks.** We expected the cost in a sender's walk of its waiting columns, and in a steward's walk of its blocked parcels. In the collapse `OfficeSender::pack` took 2.2% of a host, and `judge_parcels_of` 0.3% of a server. With only cold locks, `pack` had under 0.5%. Both were left as they are.
- **A stripe's share of the queue.** A stripe can already use all 32 MiB, and its share is only a floor. The hottest column's own 4 MiB lasts a sender about 7 s at 3 M rows a second, by calculation. Nothing was changed.
- **500 packets for a cold lock.** The machines showed that many. In the simulator, among 80 peers, a lock adds about 20. The difference was not traced.

## Tests

`RowForSeveralColumns.DoesNotHoldTheBusiestWhileItWaitsForAnother` now holds the other column for 1.5 s, where it did for 0.3. The new ones are `CrowdOfSenders.AnAppendThatRunsOutOfTimeDoesNotQueueForTheLock` and `ASendersBacklogGoesInOneTurn`. Each of the three fails without its change. The round, the looks and the trial runs have no test of their own.

**A promise is narrower.** In a crowd, an `append` that is in its last 50 ms behind late rows may miss a turn. [The manual](../docs/stewards.md#loans) says so.

## A seed that the round moved

At first the longer round applied to few senders too. `swarm/growth/292/2/1000` then failed with "the office was passed 3 times, among 2 peers". The office had lent the column without queueing. It queued 0.5 ms after the borrower's dash had won, while the record still read as lent. The search's checker took it for a lender that had queued, and counted that grant too. Two grants passed it after it had queued.
The round is now longer only in a crowd, and **the seed passes only because its schedule moved back.** We did not change the checker, so another seed can meet the same count.
