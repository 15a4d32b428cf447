# Submit, and offers through mailboxes

## The problem

A row could be appended only while its own peer ran, held the lock and blocked a worker. So the hottest column moved at the
pace of its slowest waiter. Beside 32 busy programs, 64 processes held 82,000 to 97,000 of 400,000 rows a second, where the same load
with no lock was held whole. On 32 machines the skewed load reached 27,600 a second: a column cannot change hands more than
once in two round trips.

## The designs

| Design | Price model, memory: highest rate | Prototype on 44 machines, 12 stripes: p99 at 1 / 2 / 3 M/s | Built |
|---|---|---|---|
| Submit alone: a queue in front of the lock | 3.1 M/s | | Yes, as the base |
| A mark and staging for each seat and column | 7.3 M/s; 2.6 if the holder stays | 55 / 83 / 250 ms | No |
| A mailbox for each pair of peers | 7.0 M/s | 45 / 54 / 72 ms | Yes |
| A log for each peer, with no lock | | 29 ms at 4 M/s, 4 stripes | No: a column would have no order |

Those figures come from throwaway models and prototypes with no faults, not from this code. Mailboxes won between machines, and have less to
recover: nothing is redone after a holder's death.

## Where the built protocol left the sketch

- **A verdict has a position, and is written twice.** The sketch acknowledged with one bit after the commit. But a receipt needs the row's
  position, and after a holder's death the sketch searched the frames, so a truncation had to wait for every sender. Writing the position
  *before* the commit turns a row in doubt into an ordinary token, which the column's log of cuts settles even after erasure. No flag in the
  record is needed, and no truncation waits. It costs one more write in each pass.
- **"No" is an untouched verdict, not an invalid one.** The sender remembers what the two words held before. Otherwise a zeroed line, or the
  seat's next occupant, would read as no, and the row would land twice. At first it learnt the old words along with its first answer. The
  fault search then ended 1 run in 50 with a row `unknown`: the sender was revoked between the two. Now a mailbox has no room until they are read.
- **The holder bids a dead sender farewell.** The sketch had the sweeper walk the dead sender's ring. A head that only a shared cache
  had seen made that unsafe, and a parcel whose head never landed made it wait for ever. A word from the holder has neither fault.
- **A token keeps its five fields.** An offer's name lies in spare bits of `domain`. With a sixth field, a program that stores the five
  would have got a wrong answer.
- **Tasks, not a resumable lock.** See [tasks.md](tasks.md). The lock, repair and settle are the blocking code, unchanged.

## Tuning, and what went wrong

The simulator was right about memory with a core for each thread, and wrong about everything else.

| Simulator, 64 peers, Zipf 0.99 | p99 at 400,000/s | p99 at 3.6 M/s |
|---|---|---|
| Whoever meets a holder serves, in the caller's thread, for 100 µs | 29 µs | 120-170 µs |
| Only a hot column is served | 18 µs | 114 µs |
| The same, and a first try queues for 20 µs | 13.5 µs, but a p99.9 of 116 against 83 | 195 µs |
| Never serve | 13.8 µs | 264 µs |
| A task takes over a hot column | 18.7 µs | 42-62 µs, and 93 at 6 M/s |

A serving caller cannot take its own next rows, so its stay was the tail. Queueing briefly caused repairs, when a grant crossed a withdrawal.

Real processes, 64 on 32 cores of a virtual machine, one run of 2 s each:

| Step | Idle, 400,000/s: p99 | Beside 32 busy programs | Offered 2.8 M/s |
|---|---|---|---|
| 1. As tuned in the simulator, yielding after each unlock | 1.4 ms | 301,000/s | 1.33 M/s |
| 2. No yields; short sleeps between tries | 17 ms | 358,000/s, 50 µs of processor a row | 0.66 M/s |
| 3. Yields in place of short sleeps; the task keeps out of the callers' way | 5-7 ms | 398,000/s, p99 17-20 ms | 0.70 M/s |
| 4. Watch a lock that moves; serve only after queueing, or with a core to spare | 0.2-0.4 ms | 396,000/s, p99 17 ms | 0.90-1.20 M/s, but 2.0 M/s held when that is offered |

- A yield beside a busy program costs a whole slice, so step 1 starved itself: its peers used 5 cores of the 21 that were their share.
- A timer's wake-up costs about 40 µs in that machine, and takes the core from a holder. Step 2 spent most of its time on them.
- We guessed that serving would rescue a crowded host. It did not: a caller's hold of 30 µs had ended before half to three quarters of its
  offers arrived. Each of those counted as a missed grant, the fourth put a sleeping task in the lock's queue, and that stalled the column for the others.
- With no serving at all a convoy never ended. So a peer that had to queue still serves, which lets those behind it leave.

Through word servers the first version formed a convoy at start-up (simulator, 4 ms round trips, 200,000/s: p99 2.2 s). Newcomers dashed past the
peers that were watching, never met anybody and so never served, and the watchers queued for good. Three changes gave 62 ms over the same first half
second: a peer that comes back to a column which others have used serves it; a new hold ignores the bell for 12 passes; and leaving the queue to offer starts the count of grants again, once.

## A regression that was not the lock's

Late on, the plain lock held only 320,000 of 400,000 a second on idle cores, where 0.1.0 held them all with a p99 of 0.11-0.15 ms (three runs each, in turn).
We blamed its new back-off, but without that it held 200,000. The cause was erasure: the benchmark truncates 4,096 small columns twice a second, each
truncation punched a hole, and every hole was unmapped in 64 processes and faulted in again under the lock. Overwriting small rings with zeros brought
the rate back, and took blocking `append` beside 32 busy programs from 275,000 to 377,000-399,000 a second. So steps 2 and 3 above were measured with that
cost in them, and part of step 4's gain came from the benchmark no longer truncating under `submit`. How much is not known.

## Blocking appends on crowded cores

Beside 32 busy programs, 0.5% of appends saw four grants pass and took a place in the lock's queue, where they slept through their turns. Each cell is a
run of 2.5 s on 64 processes. The machine's host stole 6 to 13% in the first two runs, and 1 to 4% in the third.

| Design | Thousands a second | p99, ms | Places taken |
|---|---|---|---|
| Watch for 90 µs, and serve only after queueing | 322, 346, 397 | 992, 795, 300 | 4,400-5,200 |
| Watch for 25 µs | 302, 301, 335 | 1,271, 1,258, 843 | 1,200-1,700 |
| Watch for 400 µs | 376, 349, 398 | 610, 673, 153 | 5,600-5,800 |
| Serve once overtaken | 298, 368, 399 | 1,044, 456, 93 | 66-77 |
| Both of the last two | 360, 386, 398 | 539, 330, 99 | 143-196 |

We kept both. Serving once overtaken took the simulator's p99 on idle cores from 21 to 69 µs, so it applies only while yields are slow.

## The highest rate on memory

At 2.8 M/s the 32 cores are full. By a profile, about 45% of a row's 11 µs is the emulated fabric's latency, for some ten accesses a grant, and the rest is spread
thinly over cache misses: no function of ours has 3%. The benchmark keeps two cores for its checker, so twelve peers have a third of a core each, or 7.6 µs a row. They keep up only by
committing several rows a grant.

| Design, offered 2.8 M/s | M/s held, three runs | p99, ms |
|---|---|---|
| Watch a held column for 20 µs | 2.61, 2.47, 2.65 | 439, 757, 619 |
| One look, if other columns are due | 2.70, 2.64, 2.71 | 445, 556, 486 |
| The same, yielding every 500 µs and not every 50 | 2.31, 2.53, 2.51 | 1,120, 812, 858 |
| The same, every 20 ms | 1.84, 2.21, 2.44 | 2,299, 1,112, 929 |

We had guessed that the yields were waste. Without them peers lose their cores with locks held.

A second try waited behind every first one, so in a backlog the hottest columns waited longest. Letting second tries take turns with first ones, and serving once overtaken, gave these p99s in ms (runs of 2 s):

| Design | Offered 2.6 M/s | Beside 32 busy programs |
|---|---|---|
| One queue, and every try watches | 530, 301, 221 | 8.1, 7.3, 8.5 |
| One queue, and one look if others are due | 262, 264, 185 | 9.8, 11.3, 10.6 |
| Turns, and only a first try is one look | 155, 179, 200 | 10.7, 10.5, 9.8 |
| The same, and serve once overtaken | 219, 223, 177 | 7.2, 7.0, 7.0 |

We kept the third, and the fourth on crowded cores. `bench/alternatives/submit-tries.patch` has the switches. None holds 2.8 M/s without a backlog.
