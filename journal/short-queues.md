# Keeping the queue short

## The problem

Beside 32 busy programs `lock` held 150,000 to 210,000 of the headline's 400,000 a second, where the release before had held 259,000 to 397,000. With 4% of each core stolen, `lock` and `append` fell into a backlog.
[busy-hosts.md](busy-hosts.md) and [convoys.md](convoys.md) have the earlier work.

Figures are from runs of 2 s with no warm-up, on a 32-core virtual machine that ran nothing else. Rates are thousands a second, and each figure is one run. The same setting varies by 20% beside busy programs, so only large steps mean anything.
`bench/alternatives/short-queues.patch` has every switch, the counters, and a small model of the queue.

## An heir that slept with the lock in its hand

Bisecting had found the commit in which a long waiter says that it is outside, and its three further accesses had the blame. They were innocent. Once granted, such a waiter took its word back and went round the waiting loop once more before it read the record.
On a crowded core that loop naps until about the waiter's turn. The cursor had just passed it, so its turn looked a whole round away, and it slept for a millisecond. That put everybody else outside, and the next heir did the same.

We found it by reading the loop, and then counted.

| Beside 32 busy programs | Held | Pauses of over 100 µs by a waiter that had seen its grant |
|---|---|---|
| As it was | 164, 155 | 1,068 and 1,191, so about half of the run |
| It reads again at once | 319, 282 | 0 |
| Nobody steps outside, for comparison | 399, 285 | 0 |

## A long queue stays long

A waiter must be served within N grants, whether or not it is running. In a full queue 4% of the heirs are off their cores, for 1 ms on average. That is 40 µs a grant, and the hottest domain needs one every 23. In a short queue each waiter was
running microseconds ago, so stalls cost almost nothing. One stall fills the queue, and peers with a backlog keep it full.

The old back-off began only at about 32 µs a grant, so a queue could stay full just below that. It also remembered a long pause for four times its length, so in the model a few peers stayed at the longest and made the tail.

| The model, 4% stolen, one run each | Held | p99, ms |
|---|---|---|
| No rest | 262 | 707 |
| The old back-off | 393 | 250 |
| Rest 80 or 160 µs for each grant that passed | 400 | 44, 14 |
| Rest once, twice or four times the wait | 380, 399, 400 | 225, 16, 21 |
| Rest a quarter of the wait, and again while the domain is held | 399 | 8-14 |

| Real processes, `lock` with `--steal 4` | Held | p99, ms |
|---|---|---|
| The old back-off, with the heir mended | 397, 385 | 213, 123 |
| Rest a quarter of the wait, and listen | 399, 400 | 9.7, 7.1 |
| The whole wait; a fixed 200 µs | 398-400 | 14, 12; 3.2, 13 |
| A quarter, doubling while the queue crawls | 400 | 9.0, 11 |
| The same, with the first convoy free | 398, 399 | 12, 9.5 |
| Doubling, with a crowd remembered for 1 s and no free convoy | 400 | 9.5, 11 |

Beside busy programs the same short rest was worse than the old one. Waiters nap there, so the domain often looks free while its queue is long.

| `lock` beside 32, with the heir mended | Held |
|---|---|
| The old back-off | 319, 282 |
| The same with a quarter of its cap; a quarter of its memory | 231, 224; 299, 289 |
| The same with turns of 0.3 ms; with naps of 60 µs | 317, 280; 348, 292 |
| The same, spinning for 0.2 ms; for 5 ms | 226, 227; 229, 221 |
| The same, with a crowd remembered for 2 s and not 0.2 | 395, 390 |
| Rest for the wait, with no listening and no doubling | 77, 161 |
| Listen, and rest for half the wait; twice; four times | 268, 225; 382, 394; 320, 391 |
| Listen, rest for the wait, and double | 363, 370 |
| Twice the wait, and a crowd remembered for 1 s | 398, 315, 355, 319 |
| The same, resting by yields | 371, 380 |
| **The same, sleeping and doubling** | 397, 365 |

We kept the doubling because 256 processes on one domain and 8 cores held 10 without it, and 34 with it.

## `append` had two collapses

It never backed off, since it releases by another call than `unlock`. In the simulator, 48 appenders with 4% stolen made 14 rows a millisecond, 164 with the old back-off, and 190 to 260 with the new.

We expected that to be all, and on real processes it was not. In the collapsed runs 26,000 waits were long, and under 1,000 ended in a rest. An append that has twice left the queue to offer stays in it, and such a one served once it had the lock.
That drew the others out of the queue to offer, they were refused, and each served in its turn.

| `append` with `--steal 4` | Held | p99, ms | Holds that served |
|---|---|---|---|
| As it was | 280, 274 | 1,620, 1,680 | |
| With the old back-off | 262, 322 | 1,740, 981 | |
| With the new, in eight runs | 255-400 | 15-1,830 | |
| The same, and after serving too | 332-399 | 215-791 | 6,000-21,000 |
| **With the new, and no serving for having queued**, in six runs | 398-401 | 15-29 | 400-5,500 |

As built, an append that has waited 100 ms still serves. One hot column in the simulator is unchanged, at 991,000 rows a second.

## As built

Three runs each, in turn with 354f4fdc. The new build has the rest of that day's fixes too.

| | 354f4fdc: held | p99, ms | Now: held | p99, ms |
|---|---|---|---|---|
| `lock` beside 32 busy programs | 152, 147, 168 | 2,800-3,060 | **349, 340, 398** | 795, 418, 211 |
| `append`, the same | 384, 398, 399 | 284, 111, 183 | 388, 397, 398 | 221, 221, 164 |
| `lock`, 4% stolen | 372, 386, 383 | 243, 221, 180 | 401, 397, 399 | **180, 39, 24** |
| `append`, 4% stolen | 198, 242, 270 | 1,650-2,560 | 400, 399, 399 | **23, 26**, 15 |
| `lock`, idle | 400 | 0.175, 0.187, 0.158 | 400 | 0.179, 0.142, 0.144 |
| `append`, idle | 400 | 0.176, 0.170, 0.161 | 400 | 0.185, 0.202, 0.155 |
| `submit`, idle | 400 | 0.336, 0.376, 0.317 | 400 | 0.286, 0.313, 0.215 |
| 256 processes on one domain and 8 cores, 60 offered | 47, 41, 49 | 835-1,860 | **32, 30, 32** | 2,820-3,010 |

The figures in bold miss their targets of 400 and 20 ms, or are worse than before. No idle run of either build collapsed, so we can only infer that those collapses were the ones that steal brings.

## What is left

- Under steal, `lock`'s p99 is well above the 9 to 12 ms of the trials. The free first convoy and the longer memory of a crowd had each been tried alone, and never together. Try taking the first out.
- The old back-off with a crowd remembered for 2 s was as good beside busy programs as anything, and may win back the 256 processes. Two runs could not tell.
- Beside busy programs a run still has 100 to 150 heirs that wake late from a nap, and each stops a domain for a slice. The bound on bypasses lets nobody go past them.
- We did not measure how soon the rate returns after busy programs end, now that a crowd is remembered for a second.
- A thread with a core of its own never backs off, though steal harms its queue as much.
