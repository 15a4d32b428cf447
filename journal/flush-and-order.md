# Who hears of a lost row, and when a call gets its place

## Losses

A peer had one record of its lost rows, and the first flush to end took it.

| Option | Verdict |
|---|---|
| A counter in each flush that is under way | Mends flushes that overlap. One that has finished hides the loss just as well |
| Tell each thread only of its own rows | Breaks the program that submits in workers and flushes in `main` |
| A cursor for each caller, from the first loss ever | Every new thread or asyncio task would fail its first flush for ever |
| A cursor for each caller, from the first loss that no flush had reported when it first submitted or flushed | Taken at first. Linux reports failed write-backs to each open file in this way. It had six holes: see below |

A cursor points at the entry that the next loss will fill, and only entries with a cursor are kept. So each caller gets its own first error and count, and memory does not grow with losses.
Waiting and reporting are two steps, and only the second moves the cursor, so a flush that is cancelled as it ends uses up nothing.

### The rule

Testers then found six ways to a flush that succeeded past a lost row, all with a task that submits or flushes through a helper. One was patched, with a second cursor for
a task's threads, and that patch had two holes itself. Each time the library had let a *third party's* hearing count for somebody. Now:

**A flush passes over a loss only if its own caller has been told of it, or if, before that caller came, the row's own sender had been or its receipt had been read.**

Nothing asks who works for whom, and the code that did is gone. A helper that is new hears of everything that its sender has not. A helper that sends a row and ends is never
told, so the loss is news to everybody who comes later. In Python each job of a pool is a new caller, since its answer may go to anybody or to nobody.

| Option | Verdict |
|---|---|
| A loss fails every flush until the table is closed | The only rule that needs no identity at all. But the release promises that a flush covers what was lost since the last one. A loop that truncates a full column, submits again and flushes would add its row for ever |
| The same, with a call that dismisses the losses | One thread's dismissal hides the loss from another, as its flush did |
| A mark that the program takes before it submits, and passes to `flush` | Safe and exact, but no program that exists passes one. A `Submission` is such a mark already |
| A caller that has submitted starts at the first loss that no flush has reported | Spares a task for each request. But a helper that submits a last row and then flushes for its parent misses the parent's loss |
| Only the sender's flush counts, and not a receipt | Our first form, since whoever reads it may be an abandoned thread. But then [one refused `aio.append`](bugs/refused-append-poisons-every-flush.md) failed every later task. A loss is now missed if an abandoned thread has read its receipt, a third party has flushed, and a newcomer then flushes for its sender |
| A sender's end counts as its hearing | A helper that sends a row for its parent ends at once |

No rule can do more for a thread of a pool in C or C++. It submits, fails a flush, and flushes again. If it did all that for itself, the second flush must succeed; if the first was for
somebody else, it must fail; and the calls are the same. In Python a job ends with its context, or as the standard library's two pools show. A pool of any other kind that shares one context is in the same position.

The price is false alarms. While a loss's sender has not heard, each new thread or task fails its first flush, and in Python so does each job of a pool. The error
says that it has been reported before. A flush by the sender ends that, and so does opening the table anew.

A service that flushes only on a pool's threads was then stuck: after one loss, 600 flushes of 600 failed. No automatic end is safe. The sender's having ended is the case of a helper that
sent the row. A flush's context having begun after the loss is the case of a helper that flushes. And a clock would only make both rarer. So the program says when it has dealt with the losses, by
`Table.forget_losses()`, which spares newcomers those that have been reported.

## Places

A submit joined its column's queue when it found room. It now joins at once, and its caller waits until there is room or the row is committed. At its deadline it is taken out, unless it is being committed,
in which case the call succeeds. A large row needs no queue of its own for room: its turn in the column comes anyway.

A submit with no time to wait does not enter a full queue at all. Entering and leaving would reset the column's count of tries, and a caller that polls would keep it from ever taking a place in the lock's queue.

`append_all` waits for the peer's earlier submissions and appends to its columns. Making it a job like `submit_all` would be simpler, but the holder of a guard would then wait behind another thread's row that needs that guard.
So such a caller passes other callers' rows for several columns, and what stands behind them, but never its own. I first told callers apart by the address of their state, and a test
deadlocked at once: a new thread had got the address of one that had ended. They have serial numbers now.

## Costs

A submit takes two more uncontended mutexes. A loss is reported once to each thread that flushes, not once in all. `append_all` can wait for earlier rows, and a thread that has submitted a row for several columns
while it holds one of them now waits for itself in `append_all`, as it always did in `append`.

## Waits for oneself

A queued row needs its columns' locks, and those of every row for several columns ahead of it. So whoever waits for a row is taking those locks, in no order of its own choosing.

| The waiter | What happens now |
|---|---|
| Has pinned one of those locks | Refused at once: a flush, a wait or an await |
| Has any guard, and appends behind another caller's row for several columns | It takes the lock itself, and passes that row, as `append_all` did already |
| The same, behind its own | It waits for 3 s, and fails with `busy` |

The last cycle can run through two peers that both keep the lock order, so neither can see it. Passing its own row would break the order of one thread's calls. Refusing at once would fail every leader that
mixes `submit_all` and `append`, when the wait is nearly always microseconds. The clock decides only who gives up, and the append has then done nothing.

A flush or an `aio.append` under a guard that is not pinned can still close such a cycle, as a `lock` out of order can. Give it a timeout.

## Two of these choices were undone

An append no longer [passes another thread's row](bugs/bound-append-passes-earlier-submission.md), and a thread's having heard of a loss no longer
[ends its reports](bugs/pool-threads-flush-confirms-lost-row.md) while the sender has not.
