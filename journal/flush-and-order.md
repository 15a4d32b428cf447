# Who hears of a lost row, and when a call gets its place

## Losses

A peer had one record of its lost rows, and the first flush to end took it.

| Option | Verdict |
|---|---|
| A counter in each flush that is under way | Mends flushes that overlap. One that has finished hides the loss just as well |
| Tell each thread only of its own rows | Breaks the program that submits in workers and flushes in `main` |
| A cursor for each caller, from the first loss ever | Every new thread or asyncio task would fail its first flush for ever |
| **A cursor for each caller, from the first loss that no flush had reported when it first submitted or flushed** | Taken. Linux reports failed write-backs to each open file in this way |

A cursor points at the entry that the next loss will fill, and only entries with a cursor are kept. So each caller gets its own first error and count, and memory does not grow with losses.
Waiting and reporting are two steps, and only the second moves the cursor, so a flush that is cancelled as it ends uses up nothing.

A caller that has never submitted or flushed can still miss a loss that another flush has reported. Nothing ties it to the row.

## Places

A submit joined its column's queue when it found room. It now joins at once, and its caller waits until there is room or the row is committed. At its deadline it is taken out, unless it is being committed,
in which case the call succeeds. A large row needs no queue of its own for room: its turn in the column comes anyway.

A submit with no time to wait does not enter a full queue at all. Entering and leaving would reset the column's count of tries, and a caller that polls would keep it from ever taking a place in the lock's queue.

`append_all` waits for the peer's earlier submissions to its columns. Making it a job like `submit_all` would be simpler, but the holder of a guard would then wait behind another thread's row that needs that guard.
So such a caller passes other callers' rows for several columns, and what stands behind them, but never its own. I first told callers apart by the address of their state, and a test
deadlocked at once: a new thread had got the address of one that had ended. They have serial numbers now.

## Costs

A submit takes two more uncontended mutexes. A loss is reported once to each thread that flushes, not once in all. `append_all` can wait for earlier rows, and a thread that has submitted a row for several columns
while it holds one of them now waits for itself in `append_all`, as it always did in `append`.
