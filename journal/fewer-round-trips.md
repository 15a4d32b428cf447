# A sweep with fewer round trips and bytes

[One sweeper for one death](one-sweeper.md) left reclaims late behind slow links and paused sweepers, and at scale. All figures here are from the simulator, behind the real server, with no load.

## Round trips

From a sweeper's first access until the records are free:

| Step | Before | Now |
|---|---|---|
| Read the catalogue's count of domains | 1 | 1 |
| Read the records and signs | 1 | 1 |
| Read the dead seat's slots | 1 | 1 |
| Open the domains, if this peer has not | 1 | 1 |
| Look again | 1 | 0 after opening a free record, which reads the same lines; else 1 |
| Raise the flags and read every slot | 1 | 1 |
| Read the records again | 1 | 1 |
| Connect the repair life, the first time | 2, or 3 with TLS | 0: it connects during the first steps |
| Write | 0.5 | 0.5 |
| Total | 9.5 | 6.5 |

Hearing a ring took three round trips: the bell, the seats' lines, the revocations. The last two now travel together. A life that begins between them rings afterwards, so their order does not matter.
Both gains come from `Fabric::dispatch()`, which sends what is queued and does not wait. Only a peer that sweeps connects a repair life, so idle peers have no more connections than before.

One death among 4, in ms from the revocation, over six seeds. The test's operator rings six round trips after it revokes, so a peer's own revocation is reclaimed sooner.

| Round trip | Before (two seeds) | Now | The sweeper paused beforehand | It pauses in mid-repair |
|---|---|---|---|---|
| 2 | 52 to 67 | 45 to 70 | 52 to 96 | 130 to 150 |
| 4 | | 62 to 104 | 73 to 109 | 196 to 212 |
| 8 | 129 to 148 | 115 to 161 | 131 to 157 | 330 to 347 |
| 14 | 194 to 221 | 115 to 213 | 165 to 229 | 478 to 531 |
| 20 | 253 to 254 | 160 to 249 | 246 to 290 | 570 to 691 |
| 30 | 351 to 367 | 231 to 280 | 351 to 396 | 789 to 891 |
| 40 | | 321 to 381 | 472 to 548 | 1,069 to 1,178 |

The spread within a cell is where the revocation falls between beats, and at short round trips it hides the gain.

**What cannot go.** With only reads and writes, a sweeper must hear of the revocation (half a round trip at best), find the records (one), raise its flag and read the slots before it may write (one), and write (a half).
So no sweep of this lock keeps 250 ms past a round trip of 83 ms. We take 8 for a peer's own revocation, which fits 31 ms. Two more could go: the count could travel with the records, and the second read of the records with the slots.
The first reads garbage for every domain that was never made. The second is safe only where a batch's reads are ordered, which `Fabric` does not promise for ranges. Neither was built.

## Bytes

32 of 64 peers die, each holding 62 domains. The server is 2 ms away at 1 Gbit/s. Each death has its own sweeper, so the table is read 32 times.

| | Longest reclaim, ms | Repairs, for 1,984 domains |
|---|---|---|
| With the changes above | 348 | 2,046 |
| A pass reads a sign's word and not its line, and only the slots of its own dead | 109 | 1,984 |

The two were not timed apart. By counting, the words save 7 MB, and the slots up to 4 MB for each sweeper: a dash leaves no hint of who made it, so every shut domain was searched for all 32 of the dead.
[The model](../spec/sweep.pml) shows the trap: a pass must also read the slots of the deaths whose leftovers it keeps.

**What cannot go.** A repair reads every seat's slot, to find a live holder and the heir. That is 64 bytes for each seat and held domain. With 192 seats at 1 Gbit/s, 2,540 domains take 250 ms of one server's link, whatever the sweep does.
More stripes divide that.

## A sweeper that has paused

A watcher took over once the sweeper had missed two of *its own* beats. An idle peer beats every 50 ms and a restful one every 150, so that took up to 300 ms, and the baton came first.
But every peer that has heard of a death beats at least every 25 ms. So the watcher now takes the duty when the seat is silent for 50 ms and four round trips, or at once if its last beat was still a restful one.
The cost is that among restful peers the watcher and the sweeper may both make a pass. A flag is still fenced at once only if its peer is late by its own beats, so that uses up no repair lives.

My first design had the sweeper post a bid as it began, and the others take over if they saw none. I dropped it before building it: under rolling deaths each bid would restart the turn of every older death.

A pause in mid-repair is no better than before. At 10 ms a trace shows 57 ms to hear, 63 until the pause, 112 until the watcher misses the beats, and 125 to look, fence, look again and repair.
To fit, the watcher would have to fence after about 35 ms of silence, and the figures of the old sweep show what that does under load.

## Threads

A stripe was swept by at most 8 threads, so above 131,072 domains each had more than it could free in time: 271 ms for 200,000. The cap is gone, and a thread has at most 16,384.
A sample of 8,192 in a table of 1,048,576 takes 1.4 ms, or 174 ms for the whole. That costs up to 64 sleeping threads for each peer of the largest table.

**What cannot go.** Each held domain needs about 18 accesses, or 11 µs of one core at the `serial` profile. So a survivor frees about 23,000 for each core in 250 ms. The simulator gives every thread a core, and a small machine does not.
