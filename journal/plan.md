# The plan

This round grows the system, in four stages. **Stages 1 to 3 have landed, and none met its goal. Stage 4 comes next, and begins with [what stage 3 left](#left-by-stage-3-in-order).** [The plan of format 5](plan-of-format-5.md) has the round before, and its leads that nobody has run.

| Stage | What | State |
|---|---|---|
| 1 | No fall-back, the light sender, dense rows, leaders that move, and locks beside busy programs | Landed. 44 machines carried 3 M rows a second, but the start's backlog lasted 18 s, where there should be none |
| 2 | Loans, no mailboxes, hard traffic, followers, trunks, membership by stripe and failover | Landed. 44 machines carry 4 M rows a second, but with a p99 of 0.7 to 7.1 s, and the mixed load collapsed |
| 3 | Growth, shared holds, and the operator's remaining tools | Landed. Six servers became twelve on separate machines, but the load on them collapsed |
| 4 | No new protocol or format. The long run, the misses, the last check and the manual | Next |

## What was decided

| Decision | Entry |
|---|---|
| The tables of the main job on 44 machines | [where-the-time-goes.md](where-the-time-goes.md) |
| Format 6, and who gets its free bits | [format-6.md](format-6.md), [bits-of-format-6.md](bits-of-format-6.md) |
| A crowd's rows stay with the steward, and leave on a grid | [no-fall-back.md](no-fall-back.md), [grid.md](grid.md) |
| A small row needs no job | [light-rows.md](light-rows.md) |
| A row of 64 bytes takes 80, and not 72 | [dense-rows.md](dense-rows.md) |
| Dense passes and small answers | [dense-passes.md](dense-passes.md), [small-answers.md](small-answers.md) |
| A server's fixed costs | [server-fixed-costs.md](server-fixed-costs.md) |
| Leaders that move | [slow-leaders.md](slow-leaders.md), [hand-overs-in-a-crowd.md](hand-overs-in-a-crowd.md) |
| Waiting on memory. The path is still asked for each answer | [waiting-on-memory.md](waiting-on-memory.md), [watching-the-path.md](watching-the-path.md) |
| What serving gives | [worth-of-serving.md](worth-of-serving.md) |
| The losses that format 5 left | [losses-left-by-format-5.md](losses-left-by-format-5.md) |
| The mixed load and a row's phases | [mixed-load.md](mixed-load.md) |
| The office lends its columns, and offers are gone | [loans.md](loans.md), [no-offers.md](no-offers.md), [time-on-memory.md](time-on-memory.md) |
| The steward's pace, and what a row costs a mirror | [steward-pace.md](steward-pace.md), [cost-of-a-row.md](cost-of-a-row.md), [failover.md](failover.md) |
| Trunks and keys | [trunks.md](trunks.md), [keys.md](keys.md) |
| Quiet peers and narrow holds | [quiet-peers.md](quiet-peers.md), [narrow-holds.md](narrow-holds.md) |
| Datasets, large rows and joint rows; creating and opening | [hard-rows.md](hard-rows.md), [creating-and-opening.md](creating-and-opening.md) |
| Followers go by a stripe's news; metrics | [following-many.md](following-many.md), [metrics.md](metrics.md) |
| A machine's stripes share it, and their logs grow | [many-stripes.md](many-stripes.md) |
| One server for each machine, and what its stripes share | [one-address.md](one-address.md), [many-stripes.md](many-stripes.md) |
| Mirrors move by an entry in their stripe's log | [moves.md](moves.md) |
| Quotas, banks, and a restore into another shape | [quotas.md](quotas.md), [banks.md](banks.md), [reshaping.md](reshaping.md) |
| One hold creates for all; a column grows by copying first | [many-creators.md](many-creators.md), [growing-a-column.md](growing-a-column.md) |
| Shorter loans, and shared holds | [quick-loans.md](quick-loans.md), [shared-holds.md](shared-holds.md) |
| Consumers; import and export | [consumers.md](consumers.md), [import-and-export.md](import-and-export.md) |
| Stage 3 against stage 2, on one machine | [stage-3-on-one-machine.md](stage-3-on-one-machine.md) |
| The independent checks | [check-of-stage-1.md](check-of-stage-1.md), [changed-tests-of-format-6.md](changed-tests-of-format-6.md), [check-of-stage-2.md](check-of-stage-2.md), [changed-tests-of-stage-2.md](changed-tests-of-stage-2.md), [check-of-stage-3.md](check-of-stage-3.md), [changed-tests-of-stage-3.md](changed-tests-of-stage-3.md) |

## Left by stage 3, in order

1. **The growth run on machines collapsed, and its audit accused the product.** [Its entry](bugs/growth-run-accused.md) says what is shown. Five stripes starved for minutes there. Repeat it with a steward's trace, on 12 stripes too.
2. **The default of 24 stripes is slower than 12** on every set of machines, and on one machine it held only 93% of the headline ([many-stripes.md](many-stripes.md)). Twelve would still spread over 12 servers. Changing the default changes no format. No old fault test runs on it.
3. **The mixed load.** It holds on one machine, with a p99 of 82 to 94 ms for a Must of 60, and has not held on 44. A joint row across stripes keeps the hottest column for three writes, which is too long once a write takes 25 ms. While a guard is new or unlocking, its sender walks all waiting columns at each packet. A steward behind a backlog walks every blocked parcel at each step.
4. **The large load** misses its waits wherever leaders are robbed. [The table](where-the-time-goes.md#stage-3) has the runs. The rule for heavy stripes has not shown its gain.
5. **Open bugs of this round.** [An erasure clears the office's ring](bugs/erasure-clears-the-offices-ring.md), which breaks promise 5 for a steward. A `lock` times out too late during a loss of power. [The independent check](check-of-stage-3.md) has its own.
6. **Weaker checks and narrower promises** are [listed](changed-tests-of-stage-3.md). One removal in four has no catcher. The simulator has neither trunks nor machines, and the searches cover neither consumers nor another table's guard.
7. **Faults miss their Musts,** as in stage 2, and were not run on machines again. Beats are still durable and on stripe 0, and the crowd factor is only partly gone. 1,024 peers were not run.
8. **On memory,** 8 M/s, 16 M/s on `direct`, the large load at 4 M/s and `lock` miss their Musts. [One run](time-on-memory.md#the-large-load-again) held the large load with three throwaway changes.
9. **CI** is still over 30 minutes, and nothing was done for that.
10. **Not run:** the long run, whose script exists; the cases as a whole; `costs`; and most new features' times through C and the command. Some cases count three mirrors in `status`, and need `--stripes 1`. `old-machine-ousts-moved-mirror` runs out of time on the default, and `history/pipeline` still counts positions of 64 bytes.
11. **The manual.** The older sections of `docs/performance.md` are of 0.4.0, and issue 67's pages are not written.
12. **From stage 1.** The identifiers that end in `_lines` count a column's units. A peek [may still miss a death](bugs/peek-during-a-repair-misses-the-death.md). Rows that were once [not erased](bugs/dropped-rows-once-not-erased.md) are untraced, and [backups under load](bugs/backups-run-out-of-time-under-load.md) have no fix.

## How the work went

Eight lanes on 32 cores kept the load between 100 and 250, so no lane could time anything, and a whole CI beside them took 31 minutes for its release tests alone. That run still found 28 failures early enough, of which 21 were tests or checkers that short frames had broken.
Lanes that rebased together compiled the same files at once, and missed the cache. A lock for each object cured that. The first run on the machines came at minute 55, while the lanes could still act on it, and changed the leaders' rule twice and the credit once. One run there was wasted on a kit whose build had not finished.

Stage 1's last commit was refused for [one test](bugs/backup-test-met-a-life-that-a-shortage-had-ended.md) that failed by luck. In stage 2 a quarter of the cluster gave the lanes real profiles in their first quarter of an hour, and a verdict on their first changes half an hour later. It could not show the start or the mixed load, which only the 44 machines did, at minute 70, and that left too little time. Run the mix first.

In stage 3 the lanes had growth working by minute 35. The machines then found that logs which grow under load cost a quarter of the rate, which no local run had shown. But two of five sittings had servers that lost half of their time, and only runs in turn with the old code told a regression from a bad day. Three runs were lost to our own time limits.

## Found by stage 3's last full run

- Growth held on 12 stripes and collapsed on 24 (`where-the-time-goes.md`). `docs/performance.md` lacks the run
  on 12.
- Time what [the lower memory limits](bugs/long-log-fills-memory.md) cost.
- On a crowded machine the lead did not return to the preferred mirror within 60 s. The cause is not known.
  `test_revoked_peer_hangs_after_move` needs that mirror to lead, so it now forces an election.
