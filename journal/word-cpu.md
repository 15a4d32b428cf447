# The processor time of the word client and server

Two results raised the question. 100,000 appends a second with a p99 wait of 100 ms needed 8 servers, and with 4 the p99 was
102 to 137 ms on quiet machines of 2 cores ([below](#on-32-machines)). And behind a loaded durable
server, a sweep of 4,096 domains often took over 250 ms ([audit.md](audit.md#reclaim-between-machines)). In both, hosts took
time from the machines, so we tried to need less of it.

The client now uses about a fifth less at the target's load. The server and the sweep did not measurably change. **Everything
here was measured on one machine, so it does not show that either target is met.**

## The options

| | Change | Reason | Outcome |
|---|---|---|---|
| A | The thread that completes a batch sends it (`7ebfefc`) | The link's loop woke two or three times for each batch | Kept |
| B | Fetched lines are found by hash, under the link's own mutex (`cbd18ce`) | An access searched a tree and took four locks, on which woken threads slept again | Kept |
| C | The server prefetches a run's lines, and copies a line at a time (`8ecd84a`) | A run's cache misses could overlap | Kept, with no measured gain |
| D | A long read waits on its connection's thread, not on the commit thread, which also prefetches | A sweep's reads could delay everybody's commits | Dropped |

A to C were landed before they were compared. "Before" is `fde5940`.

## Method

A 32-core AMD EPYC virtual machine, busy with other work (load average 3 to 48). `fablock-bench --peers 6 --workers 32 --part 0/1`
had 6 cores. The servers shared 2, with `--threads 2` and a secret. The tests' proxy, on 2 more, made round trips of 2 ms. Builds took
turns, with one seed a round. Times are user and system time over verified appends, and the client's include heartbeats, start-up and
the benchmark's own history. Sleeps are voluntary context switches. No run had a violation.

## At the target's load

9,600 appends a second for 4 s, which is the target's rate for each peer. Uniform, 4 servers, `--memory`. Every run held the rate,
with a p99 wait of 15 to 18 ms.

| Build | Client, us an append | Median | Sleeps an append | Servers, us an append |
|---|---|---|---|---|
| Before | 237, 228, 225, 222 | 227 | 12.3 to 12.9 | 40, 39, 37, 37 |
| A | 239, 240, 207, 183 | 223 | 10.9 to 11.5 | 44, 40, 36, 36 |
| A and B | 195, 201, 169, 193 | 194 | 9.4 to 9.6 | 38, 35, 36, 61 |
| A to C | 202, 165, 169, 216 | 186 | 9.4 to 9.6 | 35, 41, 36, 62 |

Equal runs differ by a quarter in time, and the count of sleeps is far steadier. A and B each remove one and a half sleeps, but
A's gain in time is within the noise. C stays because it is small, and not for these figures.

## Other loads

| Load | Build | Held, 1,000/s | Client, us | Sleeps | Servers, us |
|---|---|---|---|---|---|
| Overload with no proxy: 250,000 a second for 2 s | Before | 97, 104, 118, 119 | 59, 45, 57, 56 | 3.0 to 3.2 | 12, 9, 10, 11 |
| | A to C | 117, 119, 138, 134 | 49, 43, 49, 50 | 2.7 to 2.9 | 8, 10, 9, 10 |
| Overload at 2 ms: 60,000 a second for 2 s | Before | 30, 29, 29 | 113, 121, 104 | 5.5 to 6.5 | 14, 15, 23 |
| | A to C | 30, 29, 30 | 89, 97, 102 | 4.7 to 4.9 | 15, 17, 14 |
| Zipf 0.99 at 2 ms: 3,000 a second | Before | 3.0 | 353, 299, 369 | 17.3 to 17.6 | 67, 66, 71 |
| | A to C | 3.0 | 254, 301, 254 | 13.9 to 14.0 | 59, 67, 63 |

With no delay the rate rose by 12 to 20% in each pair. At 2 ms it did not move, since 192 workers then wait for round trips and not
for cores. The Zipf runs' p99 wait was 26 to 28 ms with either build.

## The sweep, and why D lost

`fablock-reclaim --servers 2 --domains 6144 --busy 2048 --rate 20000 --survivors 24`, with the disk, on 10 cores, three times for three
rounds. Its workers wait for each lock, so they achieve less than that rate. The appends are the target's load on one durable server.

| Build | All 4,096 free, ms: median (range) | The whole command, CPU s | Appends: server, us | Their p99 wait, ms |
|---|---|---|---|---|
| Before | 68 (61 to 133) | 62, 61, 63 | 42, 41, 47 | 52, 48, 67 |
| A to C | 61 (55 to 96) | 55, 55, 50 | 41, 49, 39 | 37, 75, 69 |
| A to D | 65 (57 to 89) | 52, 50, 49 | 35, 46, 38 | 69, 76, 37 |

D made no sweep faster. Its processor times are a little lower, by less than equal runs differ. It adds a second place where a run
waits, and stops reading the connection meanwhile, so we dropped it. No build came near 250 ms here: this load does not reproduce
the slow sweeps between machines, whose causes are in [their own entry](sweep-between-machines.md).

## On a machine of its own

16 peers of 32 workers on loopback, offered 400,000 appends a second for 3 s. Three runs of each, in turn, on an idle 32-core VM.

| Held, 1,000 a second | Before | After |
|---|---|---|
| `--column-bytes 131072`, which holds the whole run | 161, 165, 163 | 233, 214, 225 |
| The default columns, which fill after a second | 70, 69, 69 | 24, 34, 31 |

The second row looked like a loss of more than half. But once columns fill, the checker sets the pace, since it reads them back one at
a time. The two builds' workers also [wait for it differently](standstills.md). We did not trace why the new way is slower there.

## On 32 machines

The figures that started this came from hosts that stole up to half of some machines' time. "Quiet" meant the best of 1.4 times as many.
Each run offered 103,000 appends a second with `--memory`.

| Machines | Servers | p99 wait, ms |
|---|---|---|
| Quiet | 8 | 61, 42, 49, 50, 69, 88 |
| Quiet | 4 | 137, 102, 108 |
| As they came | 8 | 1,359, 160, 128 |
| As they came | 4 | 136, 162, 203 |
| At a busier hour, 10 runs | 8 or 4 | 332 to 3,943 |

Later we got machines that lost no time at all, and ran the old and new builds in turn for 5 s.

| Servers | Before: p99 wait, ms | A to C | A peer machine's busy share at the median: before, after |
|---|---|---|---|
| 1 | 40, 33, 32 | 35, 26, 25 | 17 to 18%, 14 to 16% |
| 4 | 28, 31, 28 | 29, 28, 30 | 28%, 26 to 29% |

So the old code met the target there too, with one server. **Nearly all of the gain over the first table is the machines', and not
ours.** Our belief that the target needed 8 servers was wrong.

## What is left

In a profile of the client at the target's load, half of the samples were in the kernel's switching and waking of threads, and a
tenth in sending. No function of the library had more than 1%. So we stopped: a large gain needs fewer sleeps, and each round trip
costs one of the worker and up to one of the loop.

## A race found in review

Reading A to C for lost wake-ups and reordering found none, but showed an older race. When two threads ended a life at once, the second
returned before the first had reached every link. If the second was a link with a write in doubt, and the first was held up for the 10 ms
of a reconnection, that link could connect again. It would not have resent the write, but it could have sent later runs and taken
their answers for the lost one's. Now every caller ends all links. We never saw it happen, and no test forces it. The server and edge
tests pass under the thread, address and undefined-behaviour sanitizers.
