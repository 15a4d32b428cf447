# What a row costs in the queue

## The problem

A review of 354f4fdc found that `submit` held about 3 million rows a second on 32 cores even when the fabric was free. In its prototype of stewards, adding only the library's `Job`, with its `make_shared`, list node and mutex, took the
rate from 78-99 million rows a second to 5.3-6.9. With stewards a peer usually has one or two rows for a column in a tick, so each row also pays for its column to be lent to the path and handed back.

## How it was measured

`fablock-queue-costs` submits rows of 64 bytes to columns with Zipf 0.99, and takes their receipts. Its path stores nothing, and uses the queue as the stewards' path does. One thread does all the work, so it leaves out contention
and the traffic between cores. Instructions are Valgrind's count. Times are processor time on a 32-core virtual machine with a load of 60 to 120, so only large differences between them mean anything.

The first profile was flat. The allocator had about 10% of the samples with short queues, and about 20% behind a backlog. The clock had 9%, and the mutex 6%. Much of the rest lay in the functions that first touch a domain, a column's state or a job.
So the guess that allocation was most of the cost was wrong.

## The steps

Times are nanoseconds for a row: the best and the median of five alternating runs.

| After | Allocations | Instructions | 4,096 columns, 128 rows a tick | 65,536 columns, 4,096 rows a tick |
|---|---|---|---|---|
| Nothing | 2 | 3,640 | 497, 521 | 1,260, 1,463 |
| 1. Ended jobs are used again | 0 | 3,180 | 477, 501 | 932, 1,277 |
| 2. Fewer locked instructions and clock reads | 0 | 2,820 | 357, 413 | 1,381, 1,671 |
| 3. A column's lines are fetched side by side | 0 | 2,830 | 333, 369 | 914, 1,364 |

The last column is mostly noise. Step 3 was kept because it had the lower median there in each of three sets of runs.

**Step 1.** `SpareJobs` keeps an ended job together with its list node and its pointer to the submitter. A caller takes one without the mutex, from a batch of 32 that an earlier call made ready under it. If another thread is taking one, it allocates
instead of waiting. A job that a `Submission` still owns is passed over. That is asked when the batch is made, and not when the job ends, so the job of a caller that only waits for it can be used again too.
The spares are limited to 256 more than the submissions on their way. So they go as a backlog drains, with no timer, and an idle peer keeps about 200 KB at most.

**Step 2.** A `Receipts` counts its jobs under the mutex, so they need not each own it. The log of losses remembers the caller that it met last, which saves two mutexes and a weak pointer. Counts that only the mutex's holder changes are plain stores.
One hold of the mutex reads the clock once, however many runs it commits.

| Whole runs, in turn | Before | After |
|---|---|---|
| `fablock-bench --fabric tcp --api submit --peers 4 --rate 1000000`, with stewards: µs in the peers for a row | 3.23, 2.88, 3.41 | 2.55, 3.12, 2.71 |
| Visits on the `free` profile, in bursts: ns for a row, best and median | 1,640, 1,808 | 1,630, 1,805 |
| Python's `submit` to one column: ns | 1,285-1,473 | 1,211-1,894 |
| The same with receipts | 2,385-2,553 | 1,911-2,580 |

So the gain shows through stewards, though the ranges overlap. None could be shown for visits or for Python, whose profile is led by pybind11's dispatch and its look-ups of types.

## What lost, or was left

| Option | Why not |
|---|---|
| A path fetches the columns and jobs that it will come to next (`bench/alternatives/prefetch-ahead.patch`) | No gain: 336-356 ns against 324-418, and 1,106-1,469 against 1,229-1,598 |
| No shared pointer: rows in rings, and a `Submission` that is a number | Not built. A `Submission` may be kept for ever, and must still give its receipt, so it would keep its part of the ring. What is left of the pointer is one increment and one decrement |
| No mutex: a ring for each thread | Not built. The mutex fixes the order between threads, the limits and what a flush covers. Uncontended, it had 3% of the samples after step 2 |
| Spares for each thread | Not built. Jobs end on another thread than the one that made them, and a thread's spares would outlive the table |

A row still takes the mutex once. A call with more than 84 bytes of rows allocates once for them, and a row that is bound to a guard allocates as before. On memory a submit reads the clock twice, to notice bursts.

The 2,830 instructions are spread over more than 50 functions, of which none has 6%. Through stewards at 150,000 rows a second for each peer, the kernel's sleeps and wake-ups cost more than the queue does.
The next step in the queue would be to keep a domain's peer, its kind and the pointer to its column in one line. The functions that first read them had 19% of the samples after step 2.

## Tests

`tests/queue` counts allocations. One of its tests fails under each of four changes: never using a job again (2 allocations a row), using one that is still owned, keeping every spare, and keeping spares past the close.

## Long runs through servers

With 8 peers at 1 M rows/s, a hot column's run has hundreds of jobs, and turning its verdict into receipts walked their list one cache miss at a time. The sender now also keeps their addresses in a row, and fetches them side by side.
The compiler had turned every prefetch for writing into one for reading, so that is now spelled out. Together they took that function from 10.2% of a peer's samples to 4.5%. In three pairs of whole runs on a crowded machine
the gain was lost in the noise: 2.6, 2.6 and 2.9 µs a row against 2.4, 2.6 and 3.0.
