# Quick loans

The [mixed load](loans.md) collapsed on real machines at 2 M rows a second. A durable round trip takes 15 to 50 ms there, and the hottest column gave 4 to 8 loans a second where 11 were wanted.

**In the simulator the column now carries that load with writes of 17 ms. With writes of 28 ms it still collapsed when last run, and the goal of `lock` in 250 ms is missed at both.**

## The measure

`fablock-loans` (bench/loans) runs 256 peers on four stripes of three mirrors in the simulator, with 5 holds of the hottest column, 33 cold holds and 20 joint rows a second. `--trace` prints each step of a loan. It charges no processor time. Each line below is one run, with writes of about 17 ms, and the times are in ms.

| Code | Rows a second | Rows' p99 | Hot `lock`, p50 and p99 | Hot joint row, p50 |
|---|---|---|---|---|
| Stage 2 | 25,000 | 8,281 | 8,189 and 18,487 | 17,260 |
| Reads ride with the dash, and joint rows borrow side by side | 25,000 | 1,105 | 653 and 2,677 | 1,231 |
| Polls read the slots too | 8,000 | 536 | 242 and 579 | 633 |
| No read of the roster, and no wait for the slot's age | 8,000 | 364 | 155 and 479 | 417 |
| The steward counts the askers again | 8,000 | 266 | 150 and 343 | 361 |

The last three lines have fewer rows, to save the simulator's time, so they do not compare with the first two. The last is `--trip-ms 5 --sync-ms 5 --rows 8000`.

With writes of 28 ms, a hold kept the column from its steward for 290 to 400 ms, and now does for about 130. A joint row did for about 720, and now does for about 190.

## Where the round trips went

| Stage 2 | Now |
|---|---|
| A borrower read the head and the limits in four trips, and the slots in one more at its release | They ride with its dash or its poll. `Turns` keeps what it saw, so a prompt release reads nothing |
| It waited twice for rows that its guard bound | In a crowd the first rows under a guard stay at home for 10 ms, and a newly bound sender's rows are bounced |
| The steward looked before it lent, and read the limits and probed for rows after it took the column back | It counts the waiters while it serves, reads the limits with the adoption, and keeps the row starts across loans |
| A request overtook the asker's slot, so the steward let go and had to take the column anew | It counts up to three times |
| A newcomer's dash spoiled a loan, for a repair of 180 ms | A sender in a crowd looks first. One repair in 34 first holds remains, and we did not find its cause |
| A joint row took about 40 serial trips | It asks for its columns side by side and for the busiest last, and releases them together |
| A cold column's loan held up every parcel that had a row for it | Only a column with a sixteenth of the office's bytes does |

## Joint rows within a shard

The steward commits them with no loan. The parts come first in a parcel, and are judged together and committed under one journal entry ([the format](../docs/office-format.md)).

- Such a row has no name. If its verdict is lost, its outcome is `unknown`.
- If the steward dies in the middle and the journal is damaged too, the row can be left in half.
- `tests/steward/parts_test.cpp` and the search cover it. No model does.
- The audit's check of epochs had to learn that a submitted joint row may share its steward's epoch.

## Rows that another Table's guard binds

They go to the steward now. The run names the guard's life, which has declared fenced rows as a sender does, and whoever takes over its domain waits for them (D6).

- Such a life is reclaimed only after a farewell from every stripe.
- A table that closes with such rows undecided ends the guard's life.
- On memory, and under the guards of two other tables, they still take the lock.
- `tests/steward/other_table_test.cpp` covers it. The search has no process with two tables.

## Weighed, and not built

| Idea | Why not |
|---|---|
| The steward grants, so that the borrower needs no dash | A grant to a waiter that has died and been swept needs a new kind of repair |
| The steward adopts without reading | It needs the borrower's tail and notice |
| A steward decides a joint row across shards | It would need no loan at all, and is the next step. It needs promises that survive a loss of power, and a link between stewards |

## What is left

- A joint row across shards keeps the hottest column for about three writes.
- A `lock` behind a steward and a silent server can be late twice: [an expected failure](bugs/lock-behind-steward-and-outage-is-late-twice.md). The two old seeds pass now only because the schedules have moved.
- Three removals survive their own tests, and the searches were not tried on them: "parts: a part follows a plain row in its pass", "parts: the decider ends its phase before the other stripes follow" and "other tables: a row leaves before the guard's life has declared". "loans: a borrower gives the office a turn that is no seat's" has no recorded catcher, nor have about 55 automatic removals in the lock's hand-over and the joint locks.
- The three exceptions to `append`'s bound stay. "The column is not busy" now applies only below 16 senders.
- On real machines, senders under new or unlocking guards walk all their waiting columns at every packet, and a backlogged steward walks its blocked parcels at every step.
- `swarm/readers/52/16/1000` once ended in "timed out too early". The simulator's injected timeout seems to have fallen between the request and the load of `keep_roster_recent`, so that a later load owed it.

## Tests that changed

| Test | Change |
|---|---|
| `LateSteward.UnrelatedGuardKeepsRowsFromSteward` | It was an expected failure, and must now pass after one round to warm up |
| `GuardedSender.TakesTheLockForAnotherTablesGuard` | It now says so of memory only |
| `BusyColumns.SuchRowsFromSeveralPeers…` | Its rows now go through the steward |
| The audit's `epochs` | A submitted joint row may share an epoch with other queued rows |
| The audit's streams on memory | They must again meet rows that another process commits |
| The search's checker | It also counts the grants that pass an office which waits without having lent, up to 2N |
