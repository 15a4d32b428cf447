# A row with no job

## The problem

In the large load a host of 2 cores has 8 peers, which send 125,000 rows a second to 65,536 columns. So it has 16 µs for a row, and by the profile of format 5 it needed 13 to 16, with the tunnel's share.
The calling thread spent 2.3 µs in the library, and the task thread 3.5, packets included.

Little of that was work. A row read its domain, its column's queue and a job, and a column that gets one row a second has long left the processor's cache. Reading the domain alone cost 0.35 µs.
Each peer also kept a queue for every column that it had ever written, which was about 14 MB.

## The options

| Option | What we found |
|---|---|
| Keep jobs, and fetch them earlier | Format 5 did, and [row-queue.md](row-queue.md) has its gains. The misses only overlap |
| Replace jobs altogether | Every rare end of a row is written for a job: bounces, doubts, deadlines, guards, sources and closes. That is most of the queue, and other work was changing it at the same time |
| One list of rows for each stripe, with nothing by column | The trial. A host's row fell from 6.9 µs to 4.4, of which the library's part was 0.8, and a peer from 57 MB to 43. But see below. Its first form is `bench/alternatives/flat-light-rows.patch` |
| **A small record for each column that has rows in flight** | Chosen |

The trial's flat list left out five things, which all have one cause: it could not find a column's rows.

- It could not apply the limit of 4 MiB for a column.
- Every job for a column, and every bounce, scanned the stripe's whole list. Behind a backlog that is quadratic.
- Each row was a run of its own, so a busy column cost its steward a header and a verdict for every row.
- A flush could not tell that a row needed a lock which its thread had pinned.
- It kept every domain whose handles had gone, until the table closed.

A hash table of the columns that have rows in flight mends all five. It has a few hundred entries in the large load, however many columns there are. It is not free: finding, adding and removing an entry are about an eighth of the row's cost.

## The design

`src/submit/light_row.hpp` has the two rules. A light row can only be committed. Anything else first *promotes* all of its column's light rows to jobs, in the places that they had in the sender's list and among its runs.
So no rare end is written twice, and the paths still see only jobs.

| Question | Answer |
|---|---|
| Where do the column's index, generation and origin come from? | The `Column` handle carries them, so a lone row never reads its domain |
| Who keeps the domain? | Nobody, until a handle goes. Its destructor then gives the domain to the column's record, if there is one |
| How does a row learn that its column has jobs? | One bit for each index, which is 8 KB. A job sets it, and the next light row clears it if the column is at rest |
| How does a busy column leave its jobs again? | It always has runs in flight, so it never rests. Light rows may follow jobs that have all been sent, and a bounce of one of those promotes them |
| What if there is no room? | The row becomes a job, takes its place and waits as before. So no later row of its column passes it |
| What does `wait()` do? | It promotes a row that is on its way. Waiting on the queue's common word would wake every waiter for each parcel of any stripe |
| What if a link stops, or the life ends? | Its rows are promoted first, and it takes no more until it sends again. A lack of memory there is waited out |
| Sources and guards? | The row carries its step and its fence, which are checked as it is packed. One that cannot go now is promoted |

The list is part of `OfficeSender`, of which memory has one for each shard. So memory needs only to lift the test in `queue_light()`, to send from `submit()` as jobs do, and to tell `Demand` of light commits.
`prefetch_oldest_runs()` would then need the mutex. Nothing in it knows of offers or mailboxes. That has [since been done](time-on-memory.md#rates-of-submit).

## What it gained

These are from a crowded machine, with load averages of 70 to 300, so a miss cost several times what it does on a quiet one. They are microseconds of user time for a row, by `perf`, in the functions of the row's path.
Two peers sent 60,000 rows a second to 65,536 columns on 12 stripes. The last column is a function of the benchmark that makes about one miss for a row, as a gauge of the machine.

| Form | Calling thread | Task thread | Both | The gauge |
|---|---|---|---|---|
| Jobs | 2.11, 1.38 | 1.95, 1.66 | 4.06, 3.04 | 0.20, 0.10 |
| Light rows | 1.26, 1.18 | 1.16, 0.87 | 2.42, 2.05 | 0.18, 0.16 |

So a light row costs about 0.6 of a job. **The aim of 0.5 µs has not been shown.** By that ratio and format 5's profile it is probably about 1 µs on a quiet machine.
On the 44 machines at 3 M rows a second, with the round's other changes, a host computed for 0.57 of its 2 cores, and was idle for 1.05.

Two later steps were each measured once, with the same noise.

| Step | Gain |
|---|---|
| A spare row keeps its own room for bytes, and 4,096 spares outlast a tick | `malloc` and `free` left the top of the profile, where they had about 0.8 µs |
| A plain row touches four cache lines and not six, and a short parcel's rows are fetched before it is packed | Within the noise |

What is left is misses. A row, its column's record, its run and its receipt take about eleven lines, and most go from the caller's core to the task's and back. One loop for a peer would keep them on one core.

## What we got wrong

- Boost's `small_vector::shrink_to_fit()` gives up the room within the object too. So every row that was used again allocated its bytes. We first blamed the number of spares.
- The link counted as alert only while columns had *arrived*, and light rows never do. So a row that waited for its tick woke the task for nothing.
- `append_all` promoted its column's rows, let go of the mutex, and then counted the jobs to wait for. Another thread's light row in between was not counted, but was subtracted if it became a job. We found that by reading, and it has no test, since the simulator cannot switch threads there.
- Columns with light rows did not count as busy, so a peer's other stripes would have begun to use their stewards later.
- Our tests of bounces did not catch a run that was wrongly marked as fresh. That needs a first run which bounces and a second which fits, as a source's rows for a nearly full column give.

## What it costs

- A token names a tail from before its run was sent, where a search for the run can start. A light row knows one only if its column has had jobs, or had a row committed while this one was in flight. It matters only if damage has destroyed the run's verdict,
  the run was not committed, and the column has dropped rows. The row then ends as `unknown`, as a peer's first row for a column always did.
- Each `Column` is 32 bytes larger, and a `Submission` 16.
- These are still jobs: appends, several rows in one call, rows over 1 KiB, datasets' rows, and rows that another `Table`'s guard [binds](bugs/unrelated-guard-keeps-rows-from-steward.md).
  A column that has had a job keeps its queue until the table closes.

## A share of the queue for each stripe

[The bug](bugs/dead-stripe-stops-healthy-stripes.md) was that one stripe's rows could fill the peer's 32 MiB.

| Option | Verdict |
|---|---|
| 32 MiB for each stripe | A host with 8 peers and 12 stripes could queue 3 GB |
| Divide the 32 MiB | With 12 stripes, a column would get less than its promised 4 MiB |
| **A row has room if the peer is within 32 MiB, or its stripe within its equal share** | Chosen. Whatever fitted before still fits, and the sum stays under 64 MiB |

## Tests

No existing test was changed or deleted. `tests/submit/light_test.cpp` has one for each event that promotes, and `tests/server/light_rows_test.cpp` uses real threads and a fork.
Five removals named `light rows:` are each caught by one of them. The fault search needed no new call: its submits are light wherever a sender uses an office over a network.
