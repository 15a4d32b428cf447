# Why 256 peers fell behind on memory

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

With 65,536 columns, 256 peers fell seconds behind even at 400,000 rows a second. We suspected page faults, page tables, first touches and the benchmark itself.

Figures are single runs, labelled as in light-rows.md. Creating 65,536 columns takes 14 s, so most runs had 16,384, which fail in the same way.

## What the profile and the marks showed

Page faults had under 1% of the samples during the load. Yields had 15%, and most of the rest was looks at locks. The benchmark maps the pages beforehand, and the page tables cost seconds only then and at the exit.

The marks gave the cause. In a run with 16,384 columns, **no steward ever came.** There were 2.1 million tries for 557,000 grants, the median was 2.3 ms, and the p99 was 3.8 s.
A peer asked for stewards when most of its *commits* were late. But nearly all commits were prompt ones at cold columns, and a hot column that starves makes none. With 65,536 columns stewards did come, a second or more late, and tasks went on waiting in locks' queues to the end of the run.

## The changes

| Change | Load | Before | After |
|---|---|---|---|
| A peer also asks when locks keep passing rows that have waited long. Light rows went in with it | 256 peers, 16,384 columns, 400,000/s: p99 | 3,817 ms | 7.2 ms |
| Rounds are twice as long, and verdicts are fetched when they are due and not at the next round | 64 peers, 3 M/s: p99 | 13 ms | 13 ms |
| | 256 peers, 16,384 columns, 2 M/s: p99 (quiet) | Not run | 14 ms |
| Each office is polled on its own schedule, and callers sleep as below | The same at 4 M/s: M/s, and µs a row | 1.7, 16 (quiet) | 2.3, 11.5 |
| A hurried caller sleeps for up to 150 µs, where it yielded | 64 peers, 4 M/s: p99 | 175 ms (quiet) | 9.2 ms |
| Four passes in a round, and not eight | The same | 9.2 ms | 7.1 ms |

Stage 3's code had 16 ms on that last load, on the same day. The 175 ms came with eight passes in a round. With three passes and a short time slice, yielding gave 12 ms.

## What failed

| Attempt | Result |
|---|---|
| Polls that do not use up the round | A sender whose offices were all late polled them at every row: 1.6 of 2.5 M/s |
| A row starves after 20 ms | Stewards came in one run of two at 1 M/s, and raised its p99 to 6 ms. It is now 80 ms |
| A stall counts as 25 ms of lateness, and not 5, since a crowded process runs that seldom | The large load got its first columns sooner, but stewards came beside 32 busy programs in two runs of two. With 5 ms they came in none of three, nor at 1 M/s. All but the first of the rows above were measured with 25 ms, and all with starving at 20 |
| The steward asks for the shortest time slice | 13.2 against 14.0 ms, and 10.1 against 10.3 (quiet) |
| Hurried callers sleep until their own deadlines, about 16 µs | 78 ms at 4 M/s (quiet) |
| The benchmark's workers wake every 200 µs; and are not pinned either | 10; 5.0 ms at 4 M/s (quiet). So pinning is half of the tail. The benchmark was left as it is |

## As built

| Load | Committed | p50, p99, ms |
|---|---|---|
| 256 peers, 65,536 columns, 400,000/s. Stage 3's code had a p99 of 11,442 | All | 3.7, 8.7 |
| The same at 2 M/s | **1.7 M/s** | 18, 2,139 |
| The same at 4 M/s | **2.7 M/s** | A backlog |
| One dataset, 32,000 rows a second on four cores: 128 writers, twice | All | 4.1, 37; 4.3, 43 |
| The same with 256 writers | **A third** | A backlog |
| 64 peers, 1 M/s, three times. No steward came | All | p99 0.6, 3.3, 3.2; stage 3's code 3.2 |
| Headline beside 32 busy programs, three times | All | p99 7.5, 10.8, 9.5; stage 3's code 8.0 |

## What is left

- **The large load misses 4 M/s.** A row took 9.5 µs in that backlog, and the cores allow 7.7. With 16,384 columns it took 6.8, and the rate was just held, with a p99 of 200 ms. The senders had two thirds of the samples, nearly all at first reads of cold lines.
- Little is committed in the first quarter of a second, while peers find that they need stewards and those take their columns. Near the limit that backlog takes seconds to drain.
- At 2 M/s with 65,536 columns most rows were prompt and some waited for seconds. That run was not profiled.
- The dataset's 256 writers were not profiled.
- When 256 peers close together, `LockTable::handed_to_the_dead` takes several cores for seconds.

## A stretch that was too long

At first a starving row had to be passed for a further 80 ms. After an unrelated change of timing the test failed: among eight peers, rows waited 110 to 150 ms in round after round, and nobody asked for stewards.
We first blamed the lull, and then the length of the test's load, and neither helped. The stretch is now 50 ms, and the test is unchanged. The final figures were measured with 80.
