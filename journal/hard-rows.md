# Datasets, limits, large rows and rows for several columns

Four kinds of traffic took a busy column from its steward, or stopped its passes. Each then cost every other row of the stripe. The first aim was to need no lock at all, and the second to take it once for many rows.

## A steward packs its datasets

A dataset's log has 1 MiB at most. The steward could not pack it, and sent one sender to the lock each time. After a burst the log was full again at once, so the rate fell below the steady load and the backlog never drained. A limit of age took the lock twice a second for each dataset, for dozens of round trips.

| Option | Verdict |
|---|---|
| Keep the errand, with a loan | Each lap of about 10,000 rows stops the writers for a loan and a dozen round trips. 256 datasets with an age would need 500 loans a second |
| A task of the steward runs the owner's packer, while the log stands still | No loan, but each lap still waits for four or five commits, and the packer would have to work without a guard |
| A manifest that names how far it reaches, so that rows may pass a packing | It changes the format for every reader, follower and restore |
| **Pack between two passes, from the steward's own copy of the log** | Chosen. It is one batch, and no row waits for a round trip |

Whatever needs a read is a *survey*, on a task: fetching the frames of an earlier hold, the schema, the sources' offsets, the held snapshots, and the blocks to drop. It writes only the heads, the blocks and the annex, so rows go on meanwhile. It begins when the log is three quarters full. A busy dataset keeps its copy, and needs no survey unless it has sources or a limit.

The steward gives a dataset up for one hold if it is full, damaged, or has a restore's gap in its log. The errand then works as before, and words the error. On memory the errand stays too, since a lock is cheap there and a packing by path must wait for the disk.

Two other parts had relied on the lock.

- A backup took a dataset's blocks to stand still while the office had it. It now also compares the heads from before its instant. No test makes a survey land in that window.
- Nobody sweeps a steward's life, so nobody would finish a drop that its death cut short. The timekeeper now watches a served dataset's heads, as it does a column's head line.

A dataset's `append` with a deadline used to lock, because an offer could be settled only from its frame. A parcel is settled by its verdict, so that rule went.

On one crowded machine, one dataset held 190,000 rows a second from 64 peers with a p99 of 42 ms, and committed 99% of that after a burst. For 256 datasets the p99 was 55 ms with a limit of age, and 60 and 33 ms with none.

## A column that is as large as its limit

Its ring is always full, so each drop has to come before the commit. The rule was that no commit may take the place of more rows than one write would. The steward met it by letting only a column's first run of a pass cause a drop. Any later run ended the pass, or bounced if it was in the same parcel.

Runs now share a drop for as long as the pass adds no more to that column than one drop frees. That is the bound that a joined run already had.

Each run also went through the plan of its column's head three times, and each row through the list of starts. A column now has a position up to which retention has nothing to do, beside its other busy fields. Only the run that passes it looks further. A drop writes 48 bytes of the head line through servers, where it wrote 192.

We expected this to show in the waits, and at 60,000 rows a second in the simulator it hardly did: the p99 was 10.1 ms with or without limits, and the p99.9 went from 15.0 to 13.1 ms. On a crowded machine, with 5,461 columns at 200,000 rows a second, the plan of heads and the list of starts fell from about 1,900 samples to 400, where the steward's judging and writing have 2,400 with no limits. Other changes lay between those builds too.

## Large submissions

The design had sent a submission of over 64 KiB to the lock, and meant to batch them. But such rows come from different peers, so a batch has one row, and each costs the column a loan. Staging them was feared to write them twice. A parcel is volatile, though, so it costs no second durable write.

Through servers a call of up to half a ring now has a parcel to itself: 1 MiB for up to 128 peers, and 512 KiB for 256. Other parcels keep their size. Its sender's later rows for that stripe may wait for its verdict, since it can use up the credit.

On a crowded machine, beside 400 rows a second of 70,000 bytes, the small rows' p99 was 46 ms. It was 46 and 51 beside rows of 60,000.

A blocking `append` of over 64 KiB still locks, since it lends its bytes and makes no copy. So does a dataset's batch of 4,096 rows or more.

## Rows for several columns

Those that wait in one peer for the same columns now share their locks and one decision. The format allowed it already: a promise names a tail, as a transaction's does, and each row keeps its own link. If the columns cannot take them all, the first goes alone. A row that a guard binds goes alone too.

Committing each in turn under the same locks was simpler. By calculation it would have gained a factor of three, and held the columns longer.

Rows whose columns differ still borrow them. Their task now asks the offices for all of them at once, so that it does not hold one through the whole borrowing of the next. These are the longest waits in the simulator, in round trips of 2 ms. 16 senders keep 8 columns busy, and each column is as large as its limit.

| | One row for four columns; the other rows meanwhile | A hundred such rows | Four peers send about 10 a second: the other rows |
|---|---|---|---|
| Loans, with a shared commit | 78; 83 | 90 | 415 |
| The steward also keeps a column's row starts through a loan | 78; 81 | 98 | 396 |
| The task also asks for all at once | 50; 57 | 58 | 117 |

This did not end the cliff on real processes. On a crowded machine, 100 such rows a second on hot columns took the other rows' p99 from 21 ms to 5.4 s, and the backlog took 29 s to drain. We have not profiled that run. By calculation a hot column cannot be lent that often, so such rows need a commit by the stewards themselves.

Keeping the row starts gained too little, and is in `bench/alternatives/row-starts-through-loans.patch`. What is left is in the lock: each further column takes about six round trips to enter, although it is free by then, and each release takes two more to hand it back.

A steward could commit those that lie in one shard, but with 12 stripes that is one row of four columns in 1,728, until a creation can choose its stripe.

## One plan

`RowPlan` gives each row its position and its header, for a steward, a peer's own commit, a `Draft` and a transaction. Whether rows fit is still asked in two ways, since an owner may read and a steward may not.

## Not built: rows that another Table's guard binds

They still take the lock in that guard's life, since only a life can declare its own rows to the offices.

| Option | What stands in the way |
|---|---|
| Hand each run to the other table's queue, as one call of its own | It needs no new rule. But that table may be closing, its flush would report the other's losses, and sources and deadlines do not carry over |
| A second link to the office, in the borrowed life | A life has one mailbox in each office, and its own table may be using it |
| The guard's life names a helper, whose parcels must be final too before a repair | The helper's life would have to be revoked with it |

The first is the one to build.

## Tests that changed

| Test | Change |
|---|---|
| `SendersOffice.OneSenderPacksADatasetForAll` | It is now `TheStewardPacksADatasetForAll`. It counts the steward's packings, and allows no grant where it allowed two for each |
| The fault search's client | It submits one to three rows for the same columns, where it submitted one |
| `StewardsDataset.IsPackedWithNoBounceAndNoLock` | It asks for two packings, where it asked for ten. Their number moved to nine with the timing of the passes |
| `catches.json` | Seven removals have new names, since their lines moved or changed |
