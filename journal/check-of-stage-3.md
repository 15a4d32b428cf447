# The check of stage 3

A model that wrote none of the code listed what the manual promises about this stage's changes. It recorded what real clients sent and got back on loopback, under load and faults, and checked each record against those promises.
**No record showed a lost, doubled or changed row, a reader beside a writer, or any other wrong answer.** It found [two small bugs](#finds), and starved mirrors still may not settle.

The code was main at "Record how creating, opening and growing were made quick", as a release build. The machine had 32 cores and a load of 110 to 380. So the rates were low, and no time was judged.

## The promises, and what became of them

| Promise | How it was judged | Outcome |
|---|---|---|
| One owner, and no reader beside an unrevoked writer | A hold lasts from its grant to the start of its last call that succeeded. No writer's overlaps another. A reader sees the same bytes twice | Held |
| Epochs rise, and a reader's lies between the owners' | The order of all grants, the epochs along each column, and a grant after each restore | Held |
| The next holder sees the last one's writes, or is told of dirt | A writer puts its epoch in two places, with a rest between. Each holder reads both | Held |
| Moves, drains and failovers lose nothing | A confirmed row is there once, at its receipt's position and epoch. A refused one is absent | Held |
| A joint row is whole | It is in all of its columns or none, but for those with retention | Held |
| A source has no holes, and its offset is final | Its column is exactly 0 to the offset, and no opening starts below a receipt | Held |
| A consumer skips nothing, keeps its commits, and shuts out earlier openings | Each read matches the last one, and rivals open it while it is paused | Held |
| A name has one domain, and a creation that times out makes nothing | Sizes and rows of all creators of a name, and the last list | Held |
| A growth keeps rows, positions and its size | Reads beside it, and the last read. Retention keeps at least 5 of 6 MiB | Held |
| A backup is of one moment, and `restore --to` keeps it | The rules for rows, sources, names and cursors, on each restored copy | Held |
| `rebalance`, `drain` and `resize` can be run again | Each is killed up to three times, and must then end with 0 | Held, but see the finds |
| Quotas hold, and `resize` opens seats | Ten creators raced to exactly 50 of 50 domains, and 255.1 of 256 MiB. Holders reached seat 69 from a quota of 8 | Held |
| An import that is run again adds no row twice | 500,000 rows, with 12 rounds of kills, two imports at once and three servers killed. The export equals the file | Held |
| Reclaim within 250 ms, and at most N grants pass a waiter | | **Not judged** |

## The new recorder

Its clients are Python programs. Peers are killed, or paused for 0.3 to 3 leases, and in some runs holders stop themselves inside a hold. Servers are killed, stopped and paused, and their stewards killed and paused. About half of the served runs kill every server before the last read.

| Scene | Seeds | What happens |
|---|---|---|
| Grow | 7301, 7311, 7321, 7351, 7363 | Three machines become six. One is drained, and another is killed, loses its file and is drained. Three runs had 24 stripes, and one had 750 MiB of rows in 4 |
| Churn | 7331, 7332, 7341, 7361, 7362 | Machines are drained alive, dead or dying, by two commands at once, and come back. The first three runs moved little, since the machines that came back were not listed again |
| Shared | 7312, 7322, 7352 by path, and 7313, 7323, 7353 mirrored | Ten peers take three locks, 70% of the time as readers. Leases are 15 to 500 ms |
| Create | 7304, 7314 by path, and 7305, 7315 mirrored | Eight peers create the same and different names, and remove some, beside two growers |
| Column | 7334 by path, and 7333 mirrored | Three growers and four writers use two columns that keep 6 MiB |
| Resize | 7316, 7354 | The seats go from 8 to 17, 40 and 70, with about 50 peers at the end |

These 24 runs had 134,497 confirmed rows, 126,832 rows of sources, 60,374 holds of which 43,587 were shared, 5,718 commits of a consumer, 24,376 answers to creators and 1,734 growths.
They had about 1,850 kills and 1,900 pauses of peers, 274 faults of servers, 148 of stewards, and 112 kills of a running tool.
In four runs the last backup was then restored into 4 stripes, served by three new machines, and restored again in service. The sources, the consumer and shared holds went on there.

The checker has 26 rules. **Each rejected a forgery** that was planted in the record of seed 7311.

## The pipeline

This is the recorder of [stage 1](check-of-stage-1.md). It could set its scene in every layout.

| Layout | Seed | Requests | Faults | Outcome |
|---|---|---|---|---|
| Path | 146335 | 498,355 | 89 | Held |
| Lone, stripes, relay | 146335 | 80,062, 110,001, 37,817 | 77, 67, 87 | Held, with the rule below corrected |
| Mirrors, at a load of 360 | 146335 | 2,733 | 54 | **Not whole 40 s after a disk was emptied** |
| Mirrors again | 146335 | 13,770 | 55 | Held, with that rule corrected |
| Mirrors, with restores in service | 7364 | 4,710 | 49 | **A restore still gave 69 at its fifth try**, among elections |
| The same, at a load of about 120 | 7365 | 95,384 | 54 | Held |

Its rule for retention counted 64 bytes to a position, and through servers there are now 8. The four records that it refused pass with 8. It also noted late retention by age, late calls and needless revocations, which were not judged.
All 69 of its forgeries were caught in the record of `stripes`. In the small record of the second mirrored run, it missed the one for unfairness, and nine had no place. Planting in the record by path was stopped unfinished.

## Finds

1. **Starved mirrors may not settle,** as in stage 1. In the two failed runs above, stripes elected again and again, in one of them up to term 49. They recovered, and no answer was wrong. The pipeline's traffic passes through one proxy, which may have starved too, so the cause is not known. The new recorder has no proxy, and never met this.
2. [drained-machine-never-joins-again](bugs/drained-machine-never-joins-again.md).
3. [drain-calls-a-restart-a-usage-error](bugs/drain-calls-a-restart-a-usage-error.md).

One documented limit stopped two runs of churn. If a second machine is killed just as one dies, before it has pledged, their stripes wait for the dead one, and a drain cannot replace it. On four idle machines that happened with no gap between the kills, and not with 0.5, 1 or 3 s.
Starting an empty machine at the dead one's address freed it each time, with every row. `docs/mirrors.md` says so, but the drain's message and `docs/growing.md` do not.

## The checker's own mistakes

- Three first runs are left out, since the recorder called the module wrongly. Seed 7301 lost its first lockers to that.
- Seeds 7304 and 7305 were refused for errors that are right: a name that exists with a smaller size. The rule now allows that message.
- The new rule for retention first took positions for bytes, and refused 7304. It then counted 64 bytes to a position everywhere, which through servers is eight times too lax. Only seeds 7351 and later had the right unit there, and they include two runs of churn with a grower.
- In seed 7313, two paused clients died of SIGHUP just as the shell that had started the run ended. In 7361 and 7362 a restarted server found its port taken by the empty machine above.

## Not tried

- Reclaim times, fairness, deadlines, and any rate near the real load. So logs hardly had cause to grow, and the length of loans was not looked at.
- Cut links, full disks and old disks during a move, a loss of power, and real machines.
- Proof that a given kill fell inside a growth's copy, a desk's hold, or one step of a move. Kills came at random times. Nor does a record say which joint rows a steward committed.
- More than 70 seats, a resize of `--size` under load, and damage to blank slots.
- The new calls through C, C++, asyncio and `fablock run -s`, the back end `direct`, and `restore --to` a device.
- Parquet, untidy CSV, consumers of datasets or under retention, and upgrades from older formats.
