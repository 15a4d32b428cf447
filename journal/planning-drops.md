# Planning drops

## The problem

Testers found six bugs in how a limit of bytes drops rows. A steward dropped too much, dropped too little in two ways, and moved a head into a row. A dataset dropped rows for a batch that it
then refused, and for nulls that nobody had written. Each path had its own rule for how far to go, and each changed its state before its write was certain.

## Columns

`HeadPlan` is now the only rule. It drops what the limit needs, and more only as far as an eighth of the limit, in whole rows. Its callers differ only in how they find rows: an owner reads
the ring, and a steward has `RowStarts`.

| How a steward could know where rows start | Verdict |
|---|---|
| A note for each run, as before | A drop takes a whole run: 77 rows of 4,096 were left |
| A bit for each line | Exact, but 1 MiB for each column of 512 MiB. Not built |
| Reading the ring before each drop | Exact, but a round trip for every eighth of a small limit. Not built |
| The last start within each eighth, and both ends of a long row | Chosen. 3,585 rows are left, as under a guard. A large run's drop may go up to an eighth further than a guard's |

A steward may not be able to drop yet, because it lacks the limit, the starts of older rows, or the sources' offsets.

| What the run does meanwhile | Verdict |
|---|---|
| It is committed, and the drop follows | The column is over its limit after a confirmed row, and for good if it is lent first |
| It is bounced | All that its sender has sent since is bounced and sent again |
| Its parcel waits | Chosen. Parcels already wait for a column's lock. The steward prepares two drops ahead, so steady traffic seldom waits |

Only the first was run, as the released code. A pass takes one lap of a kept column at most. One parcel may still bring more than the limit, and the rest is then dropped at the end of the same batch.
A steward cannot tell one large submission from many small ones, so it trims both at once, where a guard leaves a large submission whole until the next row. Both keep the promise, since the rows that go are committed and beyond the limit. [A later fix](bugs/steward-drops-part-of-newest-submission.md) made the steward spare its newest call too.

### Dropping after the commit

A column's drop used to come before its row, so a writer's death lost rows for nothing.

| Where the limit's drop could go | Verdict |
|---|---|
| Before the next commit | It needs no change to any path, but a column stays over its limit after a confirmed row. Not built |
| In a chore at the release | It costs a second grant, and a guard that is kept never drops. Not built |
| One call after each of the four commits, and the end of a steward's batch | Chosen. It is told where the commit's rows start, so a large submission stays whole as before |

## Datasets

The writer used to call back for room before each block. Now it drops nothing. If the ring is full, the write is rehearsed with no stores, which gives either its exact end or its error. One drop
follows, and the write is made again. That replaced a guess that only batches of over a quarter of the domain need measuring, and a loop that dropped an eighth of the log until the rest fitted.

The limit's own drop comes after the commit. A batch used to be committed by the lock's release, so a kept dataset now commits once more before it.

Falling back on an early drop when the disk is full was considered, and left out. The disk may refuse the batch all the same, and the rows would then be gone for nothing.

## The attempt to break it

A model that had not written the change ran 13 random histories of 24 kept columns under a steward, and about 110 of datasets. They had sources, ages, kills, growths and restores, and all held.
It found two new bugs, which are fixed: [a lock that was kept](bugs/timed-out-batch-keeps-datasets-lock.md) and [tuples that moved](bugs/add-column-moves-handles-tuples.md).
In one run each, columns with sources and limits of 8 to 64 KiB took 2.4 to 7 times fewer rows than when they overran those limits.

## Damage

`EveryLineOfAnOffice` flips and zeroes the lines that two offices and two annexes have in use, while peers write. No confirmed row was lost or doubled. Zeroing the whole flag of a live peer that
never tries for the office keeps any new steward out, as the office's format says. Its senders' rows then wait with no error, for 20 s in that trial.
