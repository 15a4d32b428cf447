# One sweeper for one death

## The problem

Through loaded mirrors a reclaim took up to 1.9 s, and healthy peers were revoked meanwhile. [The old sweep](sweep.md) answered slowness with more work:

- Every survivor swept a share, and the baton added a whole pass every 60 ms, which is less than a slow pass takes.
- Watchers fenced any peer that was late during a sweep, whether or not it was repairing. Each fence was then swept by everybody.
- Every submitter asked after 10 ms why its domain stood still, whoever had died.
- Any join made a whole batch of repairs start over.
- The thread that swept also marked lives as swept, which takes about seven round trips.

## What it does now

[membership.md](../docs/membership.md#the-sweep) has the rules. None of them bears on safety: any number of peers may still sweep at once, and the model lets any peer sweep at any time.

| Choice | Why |
|---|---|
| The revoker sweeps; else the seat before | The revoker hears first. The seat before a sweeper is its watcher, so it is the one that knows when it is absent |
| Absent means two beats and four round trips | With no allowance for round trips, a prototype gave seven of eight deaths extra sweepers |
| A turn is 20 round trips | A pass takes about nine |
| A sweeper repairs only what its own dead held | Or after a mass death all the sweepers meet in every domain |
| A repair reads every seat's slot | Then no joiner can be missed. A large, sparse table keeps the roster's way. Damage to an empty seat's slot falls back on it too |
| Only a flag that was met is fenced | So delay starts no work, and uses up no repair lives |
| Shares stay on memory | There each access costs only its own peer's time. One sweeper would need about 190 ms for 4,096 domains and 64 peers, by counting accesses |

## Figures

In the simulator, behind the real server, in ms from the revocation until 63 held domains are free. There is no load, so it shows round trips and not queues.
The victim was revoked from outside. These times start once the test has rung the roster's bell, which was later found to take it six round trips, and a peer may hear sooner by itself.
So they understate: from the revocation itself, one death among 4 took 52 to 67 ms at a round trip of 2 ms, 129 to 148 at 8, 194 to 221 at 14, 253 to 254 at 20 and 351 to 367 at 30 (two runs each). Those include the wait for the late bell, so they overstate a revocation that is announced at once.

| Scene | Round trip | Before | After |
|---|---|---|---|
| One of 9 dies | 2 | 68 | 33 |
| | 8 | 142 | 111 |
| | 14 | 212 | 111 |
| 8 of 16 die, and 8 join | 10 | 263 | 92 |
| 8 of 96 die | 10 | 138 | 89 |
| The sweeper pauses at its worst step, with 2 domains | 1 | 98 | 98 |
| | 4 | 187 | 199 |

A paused sweeper is no better than before, and at its early steps it is worse: 142 ms against 86, since nobody else has begun. It fits the promise up to round trips of about 5 ms: paused in mid-repair, it took 243 to 249 ms from the revocation at 5 ms, and 292 to 308 at 6.

A prototype of this design had been run under real load, three times for each row:

| Worst reclaim of each run, ms | Before | Prototype |
|---|---|---|
| One death among 32, 100,000 rows a second | 293 to 404 | 157 to 187 |
| 32 of 64 killed and restarted | 1,173 to 1,326 | 160 to 202 |
| 8 of 192 | 1,704 to 1,846 | 340 to 420 |

Leaving out one of its parts took the mass death from 127 ms to 665 (every seat's slot), 361 (one look for all domains), 312 (fence only what was met) and 210 (the seat before). Those four are all here.

## On real processes

Commits 75ab827 and a2e4564 took turns, three runs each with no warm-up, on an otherwise idle VM of 32 AMD EPYC cores. Each peer was a process of its own that submitted rows to one stripe on three mirrors,
through a relay on loopback that delays. Victims were killed, and found by their silence. Times are in ms from a life's revocation until all that it held is free, and are given run by run.

| Scene | | Before | After |
|---|---|---|---|
| 32 peers, 100,000 rows a second, 4 ms away; ten die, one at a time | Median | 255, 270, 230 | 105, 122, 121 |
| | Longest | 380, 386, 398 | 169, 175, 141 |
| | Lives late | 6, 5, 3 | none |
| 64 peers, 20,000 rows a second, 2 ms away; 31 die and start again | Median | 682, 766, 737 | 122, 125, 116 |
| | Longest | 926, 988, 1,130 | 229, **307**, **272** |
| | Lives late | 30, 31, 32 (one more was revoked) | 0, **1**, **2** |
| 192 peers, 5,000 rows a second, 4 ms away at 1 Gbit/s; 8 die | Median | 1,064, 1,362, 1,548 | **269**, **285**, no verdict |
| | Longest | 1,855, 1,871, 2,214 | **304**, **409**, no verdict |

The longest `lock()` of a dead peer's domain took 199, 206 and 308 ms in the three scenes, against 212, 677 and 1,252 before. The mass death is worse than the prototype's, perhaps for the parts left out below.

The run with no verdict ended before anybody was killed: the cluster committed 1,536 rows a second of the 5,000 offered, with 40% of the cores busy. That happened in one run of three, and in none of the old code's three. Its cause is not known.

## What was still late

Slow links, paused sweepers, mass deaths, large clusters and very large tables. [Fewer round trips and bytes](fewer-round-trips.md) takes them up, and says what remains.

## Left out

| Part of the prototype | Why |
|---|---|
| No second look before a batch | I built it. It saved one round trip, 11 ms of 92. But a slow sweeper would then shut doors that another had opened, so it went back in |
| A repair life that is connected beforehand | It doubles every peer's connections, for the first repair's sake |
| Reading words where we read lines, and a batch that waits out higher repairers | Each was worth at most 53 ms of that mass death. They are the next things to try |

## What else turned up

- `try_lock` failed with `busy` if it met a sweeper in mid-repair. It now waits for the repair, for at most 10 ms and the repair's accesses. At first every call did, at its deadline, and a test of a 500 µs deadline caught that.
- A stop's test then missed its 5 ms by 52 µs. The stopped call spent 3.6 ms finding the holder's name for its message, which it no longer does.
- The new timing made the checker read a record while a write was half over a flipped tag. Such a line cannot be read, so the checker now waits for the rest of the write. A peer that reads it twice just then gets `corrupt`, for a record that is indeed damaged.
