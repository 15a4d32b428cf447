# overload-fills-senders-memory

State: partly fixed. At a quarter of the load the senders' memory now levels off, but on too few cores the rate still collapses.

**Found by** a model that planned the work on bugs.

**How it showed.** 256 peers offered mirrors 3 million rows a second for 65,536 columns. Rows waited for about 35 s, and each sender grew by about 12 MB a second, to 500 MB.

**How it was traced.** Eight senders offered one server as many rows each, for as many columns, while the server or its steward was stopped most of the time. Every visit to a lock was logged.

| Stopped | Visits | Largest sender | Longest wait |
|---|---|---|---|
| Nothing | Not logged | 41 MB | 0.2 s |
| The server | Not logged, but only 6 rows took a lock | 97 MB | 8.5 s |
| The steward, which was so replaced | 23,342 | 130 MB | 9.0 s |
| The same, with the fix | 478 | 117 MB | 6.2 s |

These are single runs on a busy machine, and only the visits differ by more than the noise. In the last two some senders were stewards for a while, which takes about 60 MB.

**Cause.** A new steward bounces every run that was sent behind another. Under overload the next verdict takes longer than the 100 ms for which rows were sent again. So the sender took thousands of columns for held, and went to the lock of each.
A visit that has to queue keeps a task of about 25 KB, and polls the server. One that gets its column makes the steward bounce the other senders, which then come too. At full size a sender has rows for some 17,000 columns, whose tasks would take 425 MB.
That this is the 500 MB and the long wait is inferred: the small load shows the visits, but not the collapse.

**Fix.** Only the bounce of a fresh run shows that a column is held. The more columns have left the office, the longer the next one stays. See [leaving the office](../leaving-the-office.md).

**A second cause.** A quarter of the load did collapse: 64 senders, 750,000 rows a second and two mirrored stripes, all on three busy cores. Visits, searches, new connections and changes of leader were logged.
In that run no row left the office, so the inference above was at best half of the story. No steward had begun after 27 s, the leaders had fallen five times, and the senders had 130 MB each and were still growing.

| What fed the collapse | Now |
|---|---|
| A link that finds its server slow connects to it again. Each time, its peer wrote all its rings again, on every stripe, and kept those megabytes in the link's queue | A ring is written again only when its own stripe has a new term |
| Resends went by a timer, and piled up behind a server that had not answered the first | No resend leaves until the last is answered |
| A stripe with no leader has no clients and logs nothing, so after 3 s it counted as idle and lost its leeway | A crowd is remembered for 30 s |
| A leader that was committing hundreds of thousands of rows a second handed over as unreachable. By elimination, a follower's call had waited behind those of clients | An overloaded leader ignores that sign |

These are single runs of that quarter, beside other work.

| Code | Cores | Columns | Load average | Senders' memory | Outcome |
|---|---|---|---|---|---|
| Before | 3 | 16,384 | 74 to 142 | 130 MB after 27 s, and growing | No steward had begun |
| The first two changes | 4 | 8,192 | About 130 | 92 MB | Every row within 24 s, nobody revoked, and one hand-over |
| All four | 3 | 16,384 | 160 to 250 | Level at 90 MB after 70 s | A fifth of the rows were committed. Two leaders fell in spite of full leeway, and healthy peers were revoked |

In the last run the senders kept all three cores busy after they had queued their rows. So that collapse is not only capacity. The searches are the first suspect: there were 22,000.

**What is left.** In one run with one stripe, the steward sent ever more rows to their locks, up to 250 visits a second. That did not come again once its reasons were logged, and is not traced.
Links that find a server slow still begin some 800 searches a second among 64 senders. A steward's start takes many round trips, which came to 8 s while the senders had the cores.
Nothing slows the columns that a steward itself sends to the lock, or those of a link that has failed.

**Tests.** `OverloadedSender.*`, `Leeway.OutlastsSecondsWithNoLeader` and `Leeway.ALeaderThatIsTooBusyToTakeCallsKeepsTheLead`.

**Not shown.** The whole load was tried once, before these changes, beside other work that left it about five cores. Its peers had not opened their columns after 200 s, so it says nothing.

**Cost.** While hundreds of a sender's columns are held, its rows for another that is never free wait seconds before they queue.

## What the simulator shows of the rest

A simulation of hundreds of senders takes minutes, so these slow the mirrors down instead. Their senders are too few for the crowd factor, and no handshake costs anything.

| Known issue | Expected failure | What it shows | What it does not |
|---|---|---|---|
| Hundreds of senders overload their mirrors | `SlowMirrors.CrowdOfSendersOverloadsItsMirrors` | Mirrors that commit 640 rows a second from 4 senders within half a second leave the same rows from 32 waiting for as long as the load lasts | No leader fell and no peer was revoked, nor with 16 senders and mirrors four times slower |
| The first rows of 1,024 peers | `SlowMirrors.FirstRowsOfACrowdWaitForSeconds` | The first rows of 32 senders wait 5.9 s, and later ones 0.8. A healthy steward is revoked meanwhile | No peer was revoked. The test passes since [dense passes](../dense-passes.md) |
| 256 peers and 65,536 columns, through servers | `SlowMirrors.RowsForManyColumnsFallBehind` | Over slow links, 8,000 rows a second wait 0.15 s if they go to one column, and ever longer if they go to 2,048. A steward is sometimes revoked as the backlog drains | The real leaders fell under [handshakes, checkpoints and stolen time](../stewards-on-machines.md#the-last-sitting). The test has a part of that load's cost, but nothing shows that it is the part that matters. No peer was revoked |
| Senders, stewards and servers on one overloaded machine | `SlowMirrors.StewardOnACrowdedMachineIsRevoked` | A healthy steward that gets a core for 10 ms in each 300 is revoked again and again | The fall of the rate. The simulator gives every thread a core, so a sender's polls take nothing from a server. With every process paused at random for up to 400 ms, and running for 10 ms in between, rows were slow but nobody was revoked |
| 256 peers by path | [Since fixed, but for the dataset](../waiting-on-memory.md) | [The cause that was traced](../not-landed/crowds-on-memory.md): if each holder of a hot column loses its core, its rows wait half a second, and no steward comes. With stewards they wait 2 ms | The cores that looks and yields take, and the dataset's 256 writers |

The whole of the last three needs hundreds of real processes, and their times would rest on whatever else the machine runs.

**An attempt at the first.** A sender slows its packets to one in 100 ms at most. With 300 ms or 1 s for that bound, the crowd's rows waited exactly as long, and at 1 s the scene no longer recovered in time. With the same rows from 4 of the 32 peers, the longest wait was 1.1 s, against under 0.5 with those 4 alone.
So idle peers already take much of that leader's time, and slower senders do not cure it. Nothing was kept.
