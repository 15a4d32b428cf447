# A convoy must be left to empty

## The problem

After one second beside busy programs, 64 processes on one domain stayed at an eighth of their rate. With 256 on 8 cores
they never started. [busy-hosts.md](busy-hosts.md) has the earlier attempts. Once every peer is in the queue, each grant goes
to a thread that has waited long enough to lose its core, and each thread that is served comes straight back.

Figures are from real processes on a 32-core AMD EPYC VM, one run of 2 to 4 s each, while its host stole 0 to 19% of the
time. Steal moves them more than most settings do, so only large steps mean anything.
`bench/alternatives/convoys.patch` has every variant.

## What was tried

Thousands of acquires a second, of 400 offered, beside 32 busy programs:

| | Held | Steal, % |
|---|---|---|
| Naps in proportion to the grants ahead, with a yield after each unlock | 6–16 | 8–19 |
| The same, with a fixed rest of 1.5 ms | 14–48 | 5–11 |
| The same, resting until the queue has emptied | 25–85 | 3–15 |
| Spinning through stalls, with no rest | 10–12 | 1–3 |
| A random back-off that doubles, and yielding in the queue | 4–16 | 1–2 |
| That back-off, spinning for 50 µs and then napping | 60–118 | 1–5 |
| That back-off, with a cap of 8 ms in place of 64 | 11–13 | 1–2 |
| **That back-off, spinning for 0.3 to 1 ms and then napping** | **192–235** | 1–5 |

Naps alone were our first guess, since they had worked in a model. They gave 300 to 1,000 a second at 256 processes. On
this VM a wake-up costs about 40 µs of processor time, and a sleeper's core may be a millisecond late.

Resting until the queue had emptied sent everybody back at the same moment. A random pause does not, and doubling finds
the number of active peers that the machine can bear. The cap must outlast one whole round of a convoy.

The pause comes after the unlock. Holding a caller back before it announces itself would work as well, but it lets any
number of grants pass a live caller.

Twenty further settings around the row in bold gave 124 to 204, and none was clearly better.

## What it gave

| | Before | Now | Needed |
|---|---|---|---|
| 256 processes on one domain, 8 cores | 300–3,600/s | 40,000/s in the first second, then 70,000–82,000 | 20,000 |
| 64 processes, the second second after busy programs have ended | 12% of before | 110–131% | 95% |
| Beside 32 busy programs | 82,000–97,000/s | 196,000–235,000/s | 290,000: missed |
| Beside 4 | 385,000/s, p99 480–740 ms | 334,000–383,000/s, p99 410–870 ms; 262,000 at 2% steal | 400,000 and 20 ms: missed |
| One domain through a loopback server, 64 peers | 630/s | 2,000–3,000/s | 3,000: not reliably |

With a long enough stall, a 256-process run can still fall back to a few hundred a second: we saw that with the
back-off's memory cut to a quarter, or its cap to a tenth.

What is left seems to be the bound itself. The hottest domain makes 64 grants in 1.5 ms, and a thread that loses its core
is away for a tick of 4 ms. So each pre-emption of a waiter or a holder stops the domain, and that stops everybody. We
inferred this from the settings that mattered, and have no profile of it. Offers avoid it, since their senders hold up nobody.

# The second attempt

This time we counted, for each grant that waited 0.7 ms or more for its heir, what the heir had been doing, and each hold that lasted as long.
`bench/alternatives/waiting.patch` has the counters and the switches. Figures are from runs of 2 s on an otherwise idle 32-core AMD EPYC VM, whose host stole 0 to 3%.

| In 2 s | Heir was napping | Had yielded | Was pre-empted | Holder was pre-empted |
|---|---|---|---|---|
| 4 busy programs, a run that held | 3 | 4 | 0 | 2 |
| 4, a run that collapsed | 78 | 119 | 0 | 11 |
| 32 | 490-520 | 30 | 9 | 50-70 |

So the bound was not the whole story. Each column had a cause of its own.

- **Yields.** Peers on quiet cores slept after a convoy. Their cores went idle, the kernel moved the busy programs there, and the peers woke to yield
  in a queue beside a stranger that they had not seen. That started the next convoy.
- **Naps.** A thread beside a busy program that only napped for 200 µs was never late in 1,821 naps. With a second such thread, and 100 µs of spinning
  between naps, it was late 36 times in 802. Our heir's spin spent the credit that it needed to be woken.
- **Holders** were pushed off their cores by our own heartbeats, and the busy program then got the core for a slice.

| Design | 4 busy: p99, ms | 32 busy: thousands/s | 3% stolen: p99, ms | 256 on one domain, thousands/s |
|---|---|---|---|---|
| As it was, with erasing mended | 5.5, 417 | 275, 286 | 14 | |
| No rest at all | 3,200 | | | |
| Spinning through stalls, with no naps | 646 | 210 | | |
| Everybody rests at the first convoy, with naps alone | 630, 680 | 255, 271 | 98 | |
| Only a peer that was late, or is crowded, rests | 6.6-24 | 323 | 600, and once a collapse | 6 |
| Quiet peers rest by yielding | 6.4-16 | 307-380 | 8.5, 16 | 4-15 |
| The same, but sleeping | 81, 167 | 302 | 8.6 | 22-27 |
| The same, with the full 1 ms a peer | | 317 | | 52-75 |

The last four have the heartbeat wake as `SCHED_BATCH`. In a series of its own that took 32 busy from 277-304 to 380-400, and the pre-empted holders from 60-73 to 8-11.
The choice is the third row from the end, which turns into the last when a quiet peer's back-off has doubled to its limit.

Remembering a crowd through each rest made it last for ever: 64 processes stayed at half their rate after the busy programs had gone.

| As built, three seeds | Result |
|---|---|
| Idle cores: p99 | 78-102 µs in five runs and 383 in one. The last release had 80-109, and no lock 44-50 |
| 4 busy programs | 399,000/s, p99 6.8-19 ms |
| 32 busy programs | 302,000-391,000/s |
| 8% stolen | 354,000-366,000/s |
| 256 processes on one domain | 42,000-52,000/s in the first second, then 68,000-78,000 |
| 64 processes, after busy programs have ended | 87-91% in the first second, 101% in the next |

## One domain through a server

64 peers take one domain about 1,700 to 2,000 times a second on that machine, where 3,000 was wanted. The simulator shows 1.6 round trips for a hand-over, against a least of 1.5: the release's way
out, half a poll, and the poll's way back. The round trip is the rest. It takes 210 µs with one idle peer and about 330 under this load, and 45% of a profile is the kernel switching and waking threads: the caller, its
peer's I/O thread and the server's.

| Waiters that poll at once | Round trips for an acquire | Grants a second: 8 busy cores / 32 idle |
|---|---|---|
| The next two, and others nap a round trip for each grant ahead | 17-19 | 1,540 / 1,700 |
| **The next one, and others nap one and a half** | 10-11 | 2,060-2,700 / 1,700-1,900 |
| None | 11 | 2,060 / 1,900 |

With only 3 peers it is 2,000 too. A server that told a waiter of its grant would halve the hand-over, but it may offer only reads and writes.

# An append in the queue

A blocking append used to watch a held column before it queued, which [let it be passed](bugs/append-passed-more-than-n-times.md) more often than the bound allows. These are thousands of rows a second, of 200 offered, by
`fablock-bench --fabric shm --api append --seconds 2`. Its 64 peers had 20 cores, on a machine with a load of 75 to 110, so only large steps mean anything.

| An append that finds the column held | Rows | Runs |
|---|---|---|
| Watches, as before | 59-187 | 11 |
| Queues at once | 7-23 | 5 |
| The same, and never leaves the queue twice | 7-8 | 2 |
| Queues after one look | 15-52 | 4 |
| The same, with an unlock's back-off | 165-179 at first, and 8-47 with the back-off moved behind the receipts | 5 |
| Queues at once, with an unlock's back-off | 35-95 | 4 |
| The same, but a crowded one has one look first | 17-132 | 4 |
| **Queues at once unless its core is crowded** | **100-162** | 4 |
| `lock`, for comparison | 82-162 | 6 |

In the slow runs half the calls took seconds, and many timed out. So where cores are crowded the append still watches. On idle cores, in the simulator, queueing at once is the better way: the headline load's p99
went from 18.5 to 13.5 µs, and one hot column's from 1,499 to 635 µs. Counting such an append as one that *had* to queue, which makes it serve, had instead raised the first to 90 µs. Staying in the queue after
one refused offer cut the hot column from 990,000 rows a second to 150,000.

A later idea was to queue at once among few peers, where four more passes break the bound soonest and a convoy should be short. It is not short. These are thousands of rows a second, of 100 offered, on 512 columns and four cores of a
machine with a load of 100 to 200, in three runs of a second each.

| Peers | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| Watches on a crowded core | 70-100 | 78-99 | 88-99 | 89-99 | 69-92 |
| Always queues | 64-75 | 21-26 | 10-13 | 7 | 4 |

From 8 peers on, every run that queued had over 20,000 calls time out after 2 s, and no run that watched had any. A bound on passes that turns waits of milliseconds into timeouts serves nobody, so the append still watches.

## The queue was not the trouble

`lock` always queues, and does not collapse. So we looked for what else an append does. These are thousands of rows a second, of 100 offered, from 32 peers on four cores of a machine with a load of 140, in two runs of a second each.

| A blocking append on a crowded core | Rows | Timeouts |
|---|---|---|
| Watches, as before | 76, 78 | None |
| Watches for at most 4 ms, and then queues | 20, 18 | 36,000 and 42,000 |
| Always queues | 24, 20 | 24,000 and 36,000 |
| **Always queues, and never serves** | **93, 48** | None |
| The same, and never leaves the queue to offer | 45, 60 | None |
| The same, and offers its core after every row | 56, 58 | None |

Every earlier trial had kept the rule that an overtaken append serves. That rule suits callers that watch. Callers that queue all leave for a holder that serves, and we take it that few get a core in time to be served. The append now always queues.
