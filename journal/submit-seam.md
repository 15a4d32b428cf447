# The seam between the queue and the paths

## The problem

`Submitter` had about 65 methods in 11 files. The exchange, its sender and its server all pointed back to it, and reached into its lists of jobs. One function, `dispatch()`, both chose a column's way and started it. A review of the release
concluded that a new way to commit rows could not be built and measured beside the old ones without editing all of that. The next one, a steward that commits many columns in one pass, has to be.

## The parts

| Part | Its job | Where |
|---|---|---|
| `RowQueue` | Admission, order, receipts, flushes, and settling what is in doubt | `src/submit/queue` |
| `choose_way()` | Twelve facts in, one of seven ways out. It includes no other header | `src/submit/router.hpp` |
| `VisitPath`, `MailboxPath` | Getting runs of jobs into columns | `src/submit/paths` |
| `Path`, `RowSource`, `RunAnswer` | All that the queue and a path see of each other | `src/submit/path.hpp` |
| `Submitter` | Joins them, and closes them with the table | `src/submit/submitter.hpp` |

`tests/structure/test_layers.py` follows the includes, and fails if a path can reach the queue's headers, or the queue a path's.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who starts a run? | The queue pushes runs into a path. Or it lends the column, and the path takes runs when it is ready | The second. A visit must take its rows only once it has the lock, so that rows which came during the wait share the grant. A mailbox takes what its ring has room for. A steward's sender will take from many columns under one lock of the mutex |
| What is a run? | The queue's `std::list` of shared jobs. Or a type that can only be walked and given back | `JobRun`. Each row still costs a job and a list node, but no path knows that, so the queue can change its storage alone |
| Who settles a doubt? | Each path. Or the queue, from a token | The queue. It was already one piece of code for visits, serving and offers, and it decides the order of what follows |
| One mutex or one for each part? | | One, as before. Splitting it would have changed the timing, and this step had to change nothing |
| How does a path choose jobs? | `std::function`, a template, or a borrowed function | `JobTest`, which borrows. A `std::function` would allocate for a lambda with three captures, and a virtual call cannot be a template |

A path gives one of four answers. Three were planned: committed, not committed, and in doubt with a token. The fourth, *given up*, is for an offer whose holder's lock is damaged, or whose table closes. There nothing can be settled, and the jobs end as `unknown`.

## What is not cut

- **Visits know the mailboxes.** A visit is how a peer finds a serving holder, and how it becomes one. On memory the exchange's driver also makes the brief visits, and separating those would add a task.
- **What a peer has learnt of a column's lock** is in one `ColumnState` for both paths and the router. A new path that needs state for each column must add it there, or keep its own table.
- **A job for several columns** takes no path. The queue parks it until it is first in all of them, and `commit_joint()` commits it. A steward that carries such jobs needs one more call on `RowSource`.
- **Only one added path** can be preferred. A second needs a `Way` and a fact of its own.

## That nothing changed

The simulator is deterministic and prices every access and round trip, so one more or fewer would shift its times. `fablock-bench --fabric sim --json` printed the same bytes before and after this change in each of these runs. The figures below are also those of 354f4fdc.

| Run | Rows | Offered | Grants a second | Commit p50, p99 in µs | Accesses for an acquire |
|---|---|---|---|---|---|
| `--api submit --peers 16 --domains 256 --rate 200000 --seconds 0.2` | 40,146 | 0 | 200,708 | 6.031, 16.383 | |
| `--api append --peers 16 --domains 16 --rate 200000 --seconds 0.2` | 40,146 | 190 | 199,726 | 6.655, 17.535 | 12.61 |
| `--api submit --peers 8 --domains 1 --rate 400000 --seconds 0.2 --faults kill pause --fault-rate 20` | 78,853 | 67,693 | 445 | 8.479, 24.831 | |
| `--api submit --peers 8 --domains 64 --rate 20000 --seconds 0.5 --servers 2 --round-trip-us 500` | 10,152 | 8,613 | 656 | 2,490, 4,456 | |
| `--api append --peers 8 --workers 4 --domains 16 --rate 4000 --seconds 0.5 --mirrors 3 --round-trip-us 500` | 1,974 | 1,652 | 126 | 6,914, 52,036 | 1.235 |
| `--api lock --peers 16 --domains 256 --rate 200000 --seconds 0.2` | 40,146 | 0 | 200,728 | 6.143, 14.303 | 6.877 |

The searches of datasets, leaders and servers gave the same tallies too. The search of offers did not, which looked like a change. But the old program also differed from itself, with 29,014 or 29,053 acquires for the same 40 seeds.
Two brief visits that were due at the same moment were ordered by their columns' addresses. They are now ordered by index, so that a seed replays.

The simulator charges nothing for code, so `time-calls` compared 354f4fdc with this change and [the new fences](fences.md) together. These are nanoseconds for one call on the `free` profile: the best of 30 batches, in three alternating runs on a busy 32-core machine.

| Call | 354f4fdc | Now |
|---|---|---|
| Lock and unlock | 1,587, 1,057, 1,042 | 1,027, 1,008, 975 |
| Append | 1,902, 2,022, 2,008 | 1,895, 1,966, 1,982 |
| Submit | 691, 713, 717 | 671, 707, 683 |

## The conformance suite

`tests/submit/conformance_test.cpp` runs the same tests over visits, mailboxes and `RowByRowPath`, a third path of about 60 lines that lives in the tests. Each test also checks that its rows took the path in question.

Its first version revoked the sender at 30 moments of a commit, and passed even when the queue was changed to treat every doubt as "no". A revocation alone seldom leaves a commit that has landed unheard of. `RowsOutlastLostAnswers` now holds the answers back first,
and fails under that change for visits and for the third path. An offer's doubt needs a holder that stops between its commit and its seal, which `Doubts.*` and `OfferFaults.*` aim at.
