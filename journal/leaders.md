# Leaders: tied rows, stops and a cheap standby

A trial as a new user, with an elected compactor, showed four gaps. A leader's worker threads went on appending in the
peer's next life. A holder that made no call never learnt of its loss. No wait could be cancelled. A standby used 8% of a core
by path and 18% over TCP.

All figures are from one 32-core AMD EPYC VM that other programs were using (load 7 to 46), on the `serial` profile, with a
`--memory` word server on loopback.

## Tying a row to a guard

| Design | Verdict |
|---|---|
| A guard argument on each call | Five more C functions. A guard serves one thread at a time, so workers could not share it. On paper only |
| Check the guard's epoch at the commit | The check and the commit are two accesses, maybe on two stripes. On paper only |
| A tied handle, fenced by the guard's life, whose work the unlock ends | Chosen |

A revocation already fences a life, so the work was all in the unlock. The first draft waited only for calls and queued
jobs. But an append that gives up on a silent server leaves its release owed to the sweeper, and that lands later, on another
stripe than the guard's. So the unlock also waits until the column's record has moved past that grant, and ends the life if
it cannot tell. `spec/tie.pml` fails without any of its eight steps.

`time-leaders`, medians of 9, in microseconds for a row:

| | Path | TCP | pthread rwlock |
|---|---|---|---|
| Append of 64 B, untied / tied | 5.2 / 5.1 | 262 / 267 | 0.07 |
| Submit of 64 B, until flushed | 0.61 / 0.83 | 1.4 / 1.7 | |
| Append of 64 KiB | 98 / 126 | 334 / 321 | 2.4-3.7 |
| Submit of 64 KiB | 115 / 121 | 144 / 143 | |

## Stops

A token inside `Deadline` reads best, but each call turns its deadline into a time at once, and one that forgot the token
would ignore it silently. A scope on the thread covers every wait, those of `Table::open` and `Mutex` too, and it is what
Python's Ctrl-C already used. That had a fault which a stop exposed: an interrupted thread gave up on a server that was
answering, even while it withdrew from a queue. A parked `lock()` returns 0.5 ms after a stop by path, and 2 ms over TCP.

## What an idle peer costs

A wake-up costs 60 to 125 us here, so 0.2% of a core is about 20 of them a second. Percent of a core, one run of 8 s each:

| Step | Standby, path | Standby, TCP | Waiting `run`, TCP | Idle peer, TCP |
|---|---|---|---|---|
| Naps of 20 ms, and beats on their own thread | 0.34-0.41 | 2.6 | 1.06 | 1.8 |
| The beats read the record; they run on the sockets' thread; an idle peer makes half | 0.08 | 0.22 | 0.24 | 0.74 |
| Beats 125 ms apart, not 100, and an exact timer | 0.11-0.14 | 0.21-0.27 | 0.23-0.26 | 0.91-0.99 |
| 150 ms, and `epoll_wait`'s own timeout in place of a timerfd | 0.08-0.09 | 0.12-0.15 | 0.16 | 0.74 |

The third row is worse than the second, and so was the path, which it did not touch: the machine's noise is about a half. We
had guessed that the looks were the cost. Over TCP a beat alone was four wake-ups, and too dear.

Not built: longer naps with no help from the beats (half a second to take over, and still 0.22% by estimate); a ring of the
roster bell at each long hand-over (every peer reads every seat); an idle peer's lease of seconds (it changes when a paused peer
is revoked).

The price is time. A parked standby leads 75 ms after an unlock by path (91 at worst of 5), where a pthread rwlock takes 0.24 ms.
A holder hears of a revocation in 26 ms by path and 71 ms over TCP (147 at worst of 9). If a revoker dies before it rings, and the
victim and its watchers are all restful, over a network they notice within 300 ms. That misses promise 4, as it did with beats
100 ms apart and a wait for two of them. Asking the control plane with each beat would mend it, at a second round trip.

## Counts

Seats have no spare lines, and a version 1 region cannot be given any. One counter in each beat's spare word would have died
with its peer. So the counts lie in the space that a stripe sets aside, and a thread of their own writes them, since a beat
must not wait for a disk. A commit adds two uncontended atomic additions, and a batch one reading of the clock.

A standby and a stuck holder look the same in the region, so the alert goes by the domain's name.
