# Small answers

## The problem

On 44 machines a host received 86 bytes for each row, and 150 in overload. That was a third of what a leader sent. A verdict needs about 4.
Each poll read 32 bytes of seal and 16 bytes a run for every undecided parcel, even the one that left in the same packet. A parcel waits for three or four polls, so most of that was read in vain. Each poll also read 128 bytes of the steward's signs, which are now read each 100 ms.

The server offers only reads and writes. So a sender must say how many bytes it wants before it knows whether they are there, or how long they are.

## Options

| Option | Verdict |
|---|---|
| A read that stops at the first missing seal | A trial got 7 to 9 bytes a row, and 10 in overload. But the server would act on a byte's value |
| Leave runs of zeros out on the wire | Unanswered places would have to be zeros, so each parcel would add an erasure to the log. The seals that settle a dead sender's tokens would go too, and the wire would need a second form beside format 5's |
| Put answers in volatile lines | The steward would write them twice, and a round trip later. Nothing may be decided from such a line |
| Read the seal first, and then its verdicts | It is the smallest, but every row waits a further tick, which is 12 ms among 256 senders |
| **Read ahead, but only where that is likely to pay** | Chosen |

## The design

- **Every poll reads 8 bytes of the sender's cursor,** with no check. That hint says how many parcels have been judged. So the sender learns when a guess would have paid, although it did not make it.
- **A parcel is read ahead once it is as old as the quickest recent ones,** less a quarter. When that is wrong, only one of the quickest parcels waits a tick more, so neither the median nor the p99 moves.
- **Each run earns 8 bytes for reading ahead,** and up to 8 KiB are saved. A rare stall draws on those. A lasting backlog uses them up, and the sender then waits for the hint. The first 16 bytes of a parcel's verdicts are free, so a light load always reads ahead.
- **The length is guessed** from the last few parcels, with an eighth and 8 bytes to spare. If it is too short, the next poll reads the whole place. Only a read of the whole place can put a parcel in doubt.
- **Only the seal's last 16 bytes are read.** The sender knows the rest, and still checks all 64 bits of both checksums.

Only speed rests on the first four.

## What each rule gains

These are from the model of `tests/steward/answers_test.cpp`, with a poll each 10 ms, and dense verdicts throughout. The steady load has parcels of 12 runs that wait 25 to 40 ms. The backlog has 500 runs, and 0.5 to 1.5 s.
Bytes are for a run, without the wire's framing. *Late* is the further polls for a parcel.

| Rules | Steady: bytes | Late | Backlog: bytes | Late |
|---|---|---|---|---|
| Always read ahead | 27.0 | 0 | 453 | 0 |
| Only the age | 10.2 | 0 | 192 | 0.02 |
| Only the allowance | 16.1 | 0 | 11.7 | 0.94 |
| **Both** | **10.2** | **0** | **11.1** | 0.94 |
| Never read ahead | 6.3 | 1 | 3.7 | 1 |

I had hoped that one rule would do. Each fails in the other's case.

## On real processes

`fablock-bench --api submit`, with three mirrors, 32 peers, 2,048 columns and 40,000 rows a second, on a crowded machine. The bytes are all that the peers received, for a row.

| | Before | After |
|---|---|---|
| Mirrors on disk, with a median wait of 32 to 86 ms | 51 to 65 | 11.3 to 15.9 |
| Mirrors in memory, 17 to 49 ms | 63 to 71 | 19.3 and 20.6 |
| On a quiet machine, 4 ms, with one or two rows a parcel | | 28 and 29 |
| Overloaded, one run each: 6 s before, and 1 s after at 60,000 a second | 222 | 10.9 |

**So 15 bytes is missed where parcels are small.** Among 32 peers a step is 2 ms and a parcel has about three rows, so each packet's own bytes count for more. The large load's parcels have about 15.

The simulator has no noise, and shows that nothing waits longer. Its round trip was 2 ms, and times are in ms.

| Load | Before: p50, p99 | After |
|---|---|---|
| 32 peers, 40,000 rows a second | 11.17, 12.19 | 11.14, 12.16 |
| 16 peers, 2,000 a second | 10.26, 13.89 | 10.26, 14.02 |

## Limits

- The allowance pays for about two and a half reads of a usual parcel. If most waits are spread over more ticks than that, parcels take one tick more. `kBytesEarnedByARun` trades bytes for that.
- A verdict has the whole position, so it grows by a byte for each seven bits. After a restore has made positions jump, it can take 7 or 8 bytes.
