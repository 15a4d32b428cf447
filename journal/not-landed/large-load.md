# The large load on one machine

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

With 65,536 columns at a million rows a second, no run through twelve mirrors had finished in 60 or 90 s. We suspected the steward's first locks, cold pages and checkpoints.
A timeline, second by second, showed that most of the time was not the load at all.

| Phase, on a 32-core virtual machine beside other work | Seconds |
|---|---|
| Filling twelve logs of 2 GiB with zeros. The disk took 2.5 GB/s for a second, and then 0.55 | 34 |
| Creating the columns | 8 to 9 |
| Starting 64 peers; 256 | 4; 7 |
| The load from 64 peers, which was held, with longest waits of 749, 242, 101 and 108 ms in its four seconds | 4 |
| Dismissing 256 peers, and then locking every column for the audit | 9; 12 |

With 256 peers there was a second cause: **no steward served for the first 0.7 to 2 s.** Each peer's links, first visits and looks at the office came at once, and the leader's one socket thread got only its share of the cores.
It ran for 130 ms and waited for a core for 310. A request took 100 to 500 ms, and calling the steward and taking the office need over a dozen in a row.

## What changed

"Quiet" is a 32-core AMD EPYC virtual machine that ran nothing else, and "crowded" is one beside compilers and tests. Every figure is one run of at most 5 s, unless it says otherwise, and these runs were ended before their audits. Times are in ms.

| Change | Before | After |
|---|---|---|
| Only the first 256 MiB of a log gets zeros, and `fallocate` sets the rest aside | 24 GiB written at a first start | 3 GiB, by calculation |
| The first sender calls the steward at once, and none watches the office meanwhile. A link has the crowd's share before its first answer. Crowded, 256 peers: until the steward runs | 1,300 to 2,200 | 850 to 1,300 |
| On top of that, three together: a link in a crowd starts at four times its share; a visit that only looks leaves once the office accepts its rows; and the server puts a waiting steward's new connections first | 850 to 1,300 | 280 to 350. Quiet: 210 to 380 |
| A tick is a quarter of the wait, and no longer rises towards a half. Quiet, 2 M/s: p50; p99 | 44; 86 | 35; 84 |
| Four times the shortcuts for a stripe with a long log. Crowded: finding and writing pages, as a share of all processor time | 5.4 and 5.6% | 3.9% |
| A checkpoint's start and end fetch their nodes ahead. Quiet, 2 M/s, on two machines: the longest of each | 13; 20 | 7; 11 |
| A parcel does not wait for columns that are being taken if at most one run in eight needs them. Those runs bounce | | Not measured |

The reason for the last is that the coldest column gets 1.4 rows a second. So after a second about a tenth of the columns were still to be taken, and by calculation a third of the parcels then waited for four replications, with their senders' next ones behind them.
A test shows that they no longer do. The sitting that was to measure it had a host that was short of cores. Both runs with the change collapsed before any steward ran, so they say nothing of it.

## Where that leaves the targets

**All three are still missed in every run that we have.** None of these runs had the lighter rows in the senders, which came in at the same time.

| Quiet, 4 s after a warm-up of 1 s | p50 | p99 | Target |
|---|---|---|---|
| Large, at 1 M/s: with only the first changes to the start, for 5 s; with all but the bounces | 77; 50 | 633; 173 | 100 |
| 2 M/s from 64 peers | 35 | 84 | 60 |
| 1.2 M/s on 7 cores, with ticks of at most 12 ms | 165 | 281 | 60 |
| The headline, for 3 s, with the old tick. Its first second's p99 was 126, against about 170 | 8 | 14 | 20 |

**The first large run on each of three fresh machines collapsed,** with waits of 10 s and more, and so did one more under heavy steal. In the one that we profiled, 31% of all processor time went on clearing pages for the peers' backlogs:
such a machine's host supplies each page at its first touch. Another 7% was `LockTable::stake_in`, which goes through all of a peer's open domains whenever a stripe seems silent. That one is not fixed.

**2 M/s is bound by the disk.** It wrote 1.3 to 1.57 GB/s, which is its limit, with 7 cores idle. A pass took 23 to 25 ms, against 3 at the headline. Without shared frames a row costs three mirrors about 720 bytes.

**On 7 cores** the senders and the steward took 52% of the time, the servers' cores and links 27%, checkpoints 13% and the logs 4%.

Locks and truncations on busy columns, and rows that span columns, were not worked on.

## What failed

| Idea | Result |
|---|---|
| No zeros for any of the log | The headline had 11 / 20 against 9 / 18, so short logs keep theirs. These disks have no journal, and on one that has, the first lap of a long log will cost more |
| That, with the log by `O_DIRECT` | 75 / 881 at 2 M/s for 10 s, against 50 / 111 with zeros and the kernel's cache |
| Ticks of at most 6 ms, and backing off by twice the delay, at 2 M/s | 45 / 102. With a look every 1.5 ms in the steward, 38 / 71, which one run cannot tell from 35 / 84 |
| Larger shares and less backing off, in the large load | 56 / 257 and 48 / 255, against 50 / 173 |
| A steward that has the office before the load begins | 60 / 181. So its start is no longer what sets the p99 |
| A look every 1 ms at the headline | Half the passes, and the same waits |
| Fetching a run's pages 32 at a time, and not all at once | 5.6% of the processor time against 5.4 |

We also took 1.8 GB/s of writes for a checkpoint's amplification. The servers' own counts in another run showed little, so it was most likely another program.
