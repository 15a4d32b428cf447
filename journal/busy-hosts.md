# Waiting when the cores are not ours

## The problem

A grant names one waiter, and the domain stands still until that waiter runs. With 64 processes on 32 cores we held about
700,000 appends a second where `tuned` held 830,000. Four shell loops beside the benchmark were enough to bring the headline
load down to 26,000, while `tuned` kept 371,000.

Figures are thousands of acquires a second, from runs of 1 s on a 32-core AMD EPYC VM, and from one run unless there is a
range. The same setting varies by about 15%. We threw away one whole series, during which the VM's host stole up to 15% of
its time. `bench/alternatives/pacing-experiments.patch` has the switches.

## Overload: 1,500,000 a second offered

On the hottest domain a hand-over took 3.4 µs at the 10th percentile, 19 at the 90th and 11 on average, and the hold 1.6.
So about half of the heirs were off their core.

| Idea | Held |
|---|---|
| As it was: yield after 5 µs of stillness | 574–763 |
| After 2, 10, 20 or 50 µs | 560, 719, 702, 269 |
| A waiter within 3 or 6 seats of the cursor keeps its core, and the others yield sooner | 695–784 |
| A waiter far from the cursor sleeps until about its turn | 74; and the headline load fell to 123 |
| Yield once before announcing | 699–739 |

None was clearly outside the noise.

## Busy programs

The library already slept instead of yielding after eight slow yields in a row. But a quick yield to a fellow peer on the same
core started the count again. And noticing a stranger turned out to be the smaller part: it is going to get its share of the
core, so what matters is that it gets it while the peer is in no queue.

| Beside a stranger | 4 busy programs | 16 |
|---|---|---|
| As it was | 26–38 | 7 |
| Notice it sooner, and sleep | 188–215 | 46 |
| The same with a 100 µs time slice, to win the core on waking | 189 | 48 |
| Spin 50 µs before sleeping, and yield after every unlock | 335–340 | 280–299 |
| **Spin 50 µs before sleeping, and yield after an unlock once in 300 µs** | 312–398 | 30–36 |
| The same, yielding instead of sleeping | 76 | 13 |
| The same, once in 1 ms | 234 | 32 |
| The same, and yield once before joining a long queue | 396 | 30 |
| The same, and after a sleep in a queue yield at every unlock for 20 or 100 ms | 383, 356 | 246, 305 |
| `tuned`, before and after it shared the row in bold | 347–371, 379 | 181, 316 |

A peer that yields after every unlock makes one append in each of the stranger's slices. It starves so that the others
can run, which is why that row is worse beside 4 programs and better beside 16.

The row in bold was kept, together with holding back, which covered the case of 16. When holding back was taken out, that case
fell to 30,000 a second again. The last of our rows delays no announcement, so we added it, with 50 ms: between the two values
tried, and not tuned further.

We ran the code without it and with it in turn, three times for 3 s. The host stole about 6% of the time in the first pair, 2% and
0.5% in the second, and 0.5% in the third.

| Busy programs | Without | With |
|---|---|---|
| 0 | 116, 400, 400 | 388, 400, 400 |
| 4 | 139, 164, 203 | 201, 367, 367 |
| 16 | 30, 28, 31 | 84, 311, 302 |

It gains tenfold beside 16 programs unless the host steals too, so it stayed. [The performance page](performance-0.1.md#real-processes)
has it level with `tuned` there. Two doubts came up:

- With no busy programs, the p99 wait of the quiet runs was 173 µs without it and 389 and 891 with it. Five more pairs on a quieter
  host gave 83–99 µs without and 80–88 with, so we put that down to steal.
- Beside 4 programs it may cost a little. On a quiet host an earlier series without it held 391–400, and the final one with it
  376–387. But `tuned` fell as much between those series, from 376–387 to 364–372, so we cannot tell.

## Steal

We stood in for a host that steals time with a real-time thread on each core, which spins for 2 ms at random. Up to 3% of the
time did no harm to the rate. At 8% we held 150 and at 14% about 70, where `tuned` held 399 at both. One stall puts all 64 peers in the
hottest domain's queue; a round of that queue then meets more stalls than it can make up for, and it never empties. In
`tuned`'s tree a stalled waiter mostly holds up only its own branch. No way of yielding helps, since the peer is not asked.

## Holding back, which was faster and lost

Only a shorter queue helps against steal. So for 20 ms after a wait of over 0.5 ms on a shared core, a caller did not
announce itself at once. It looked at the record up to six more times, after pauses that doubled from 80 µs, and joined
when the queue had run out. `bench/alternatives/hold-back.patch` has it.

| Load | Without | With | `tuned` |
|---|---|---|---|
| 8% steal | 153 | 399 | 399 |
| 14% steal | 74 | 399 | 398 |
| 4 busy programs, three runs of 3 s | 391–400 | 396–398 | 373–387 |
| 16 busy programs, the same | 30–35 | 227–312 | 338–356 |
| 1,500,000 offered, the same | 814–926 | 913–978 | 852–882 |
| Most grants that passed a caller, from its call, at those three loads | 63–75 | 509–973 | 188–1,452 |

One pause of 300 µs gave the most in overload, 1,113, and nothing beside busy programs (27). Pauses that added up to only
1.3 ms held 170 at 14% steal: they must outlast a stall.

It kept the letter of the fifth promise, since the bound runs from the announcement and that still came within a fixed
number of accesses. But the last row shows what it did: a live caller slept on purpose while a thousand grants passed it.
The promise outranks throughput, so it was in the library for a quarter of an hour.
