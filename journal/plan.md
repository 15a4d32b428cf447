# The plan

This round grows the system, in four stages. **All four have landed, and the round missed its goal. The next round begins with [what is left](#what-is-left-in-order).** [The plan of format 5](plan-of-format-5.md) has the round before, and its leads that nobody has run.

| Stage | What | State |
|---|---|---|
| 1 | No fall-back, the light sender, dense rows, leaders that move, and locks beside busy programs | Landed. 44 machines carried 3 M rows a second, but the start's backlog lasted 18 s, where there should be none |
| 2 | Loans, no mailboxes, hard traffic, followers, trunks, membership by stripe and failover | Landed. 44 machines carry 4 M rows a second, but with a p99 of 0.7 to 7.1 s, and the mixed load collapsed |
| 3 | Growth, shared holds, and the operator's remaining tools | Landed. Six servers became twelve on separate machines, but the load on them collapsed |
| 4 | No new protocol or format. The long run, the misses, the last check and the manual | Landed. The long run failed, even at half its rate and without the mix's locks and joint rows |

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
| One take for all senders' floors | [senders-floors.md](senders-floors.md) |
| The release against stage 4, on one machine | [stage-4-on-one-machine.md](stage-4-on-one-machine.md) |
| Why the mix falls behind | [convoys-of-the-mix.md](convoys-of-the-mix.md) |
| What was released still works; a newcomer's trial; tidying | [last-check-of-format-6.md](last-check-of-format-6.md), [newcomers-trial.md](newcomers-trial.md), [tidying-of-stage-4.md](tidying-of-stage-4.md) |
| The independent checks | [check-of-stage-1.md](check-of-stage-1.md), [changed-tests-of-format-6.md](changed-tests-of-format-6.md), [check-of-stage-2.md](check-of-stage-2.md), [changed-tests-of-stage-2.md](changed-tests-of-stage-2.md), [check-of-stage-3.md](check-of-stage-3.md), [changed-tests-of-stage-3.md](changed-tests-of-stage-3.md), [check-of-stage-4.md](check-of-stage-4.md), [changed-tests-of-stage-4.md](changed-tests-of-stage-4.md) |

## What is left, in order

1. **The long run failed,** and was not repeated after [its cause](bugs/long-step-starves-stewards-links.md) was mended. That fix has no test, and nobody independent has read it. A new steward still walks every waiting parcel at each step, the hottest stripe still fell behind, and its copy never ended under load.
2. **The mixed load has never held on separate machines.** A joint row holds popular columns while it queues for the busiest, and only one that needs no loan would end that ([convoys-of-the-mix.md](convoys-of-the-mix.md)). Without joint rows the locks still sank it at 1.5 M rows a second. A cold lock cost about 500 packets there and 20 in the simulator, and nobody has traced that.
3. **The large load** has a p50 of 50 to 80 ms, and falls behind when two of a stripe's machines are robbed. [The table](where-the-time-goes.md#stage-4) says what stands in the way. Taking 5,461 columns costs a new steward about a second, which is the start and part of every failover.
4. **Promises that this round narrowed, and that stay so.** [A damaged journal can halve a joint row](bugs/damaged-journal-halves-joint-row.md), and [a stray write can hide a slot](bugs/stray-write-hides-a-slot.md). Both need a new format. `append`'s bound has four exceptions, and in a crowd a late one times out at its sender. [The lists](changed-tests-of-stage-4.md) have the laxer checks.
5. **The search's checker seems to miscount** grants past an office that queues just after a loan. `swarm/growth/292` showed it, and [passes only because its schedule moved](convoys-of-the-mix.md#a-seed-that-the-round-moved).
6. **Two runs on machines stay unverified.** The benchmark's checker [accused them](bugs/growth-run-accused.md), by a fault that is now mended and was reproduced on one machine.
7. **Faults miss their Musts.** A cut-off machine and a slow disk were not run on the final code, and no reclaim has been timed on machines. Beats are still durable and on stripe 0. Among 1,024 peers one host fell 12 s behind, which is untraced.
8. **On memory,** [most Musts are missed](stage-4-on-one-machine.md), and `submit` beside busy programs may have regressed. [One run](time-on-memory.md#the-large-load-again) held the large load with three throwaway changes.
9. **Open bugs.** A `lock` times out too late behind a silent steward and server. A peek [may miss a death](bugs/peek-during-a-repair-misses-the-death.md). `Scenario.AFirstLeaderNeverHasTheOnlyFile` failed once, and 26,140 seeds did not repeat it. What [the lower memory limits](bugs/long-log-fills-memory.md) cost was never timed by itself.
10. **Checks.** One removal in four has no catcher. The simulator has neither trunks nor machines, and the searches cover neither consumers nor another table's guard. [The last check of the cases](last-check-of-format-6.md) names the stale ones.
11. **CI** takes 29 minutes with a warm compiler cache and 40 without, where it should take under 30.
12. The identifiers that end in `_lines` count a column's units.

## How the work went

Eight lanes on 32 cores kept the load between 100 and 250, so no lane could time anything, and a whole CI beside them took 31 minutes for its release tests alone. That run still found 28 failures early enough, of which 21 were tests or checkers that short frames had broken.
Lanes that rebased together compiled the same files at once, and missed the cache. A lock for each object cured that. The first run on the machines came at minute 55, while the lanes could still act on it, and changed the leaders' rule twice and the credit once. One run there was wasted on a kit whose build had not finished.

Stage 1's last commit was refused for [one test](bugs/backup-test-met-a-life-that-a-shortage-had-ended.md) that failed by luck. In stage 2 a quarter of the cluster gave the lanes real profiles in their first quarter of an hour, and a verdict on their first changes half an hour later. It could not show the start or the mixed load, which only the 44 machines did, at minute 70, and that left too little time. Run the mix first.

In stage 3 the lanes had growth working by minute 35. The machines then found that logs which grow under load cost a quarter of the rate, which no local run had shown. But two of five sittings had servers that lost half of their time, and only runs in turn with the old code told a regression from a bad day. Three runs were lost to our own time limits.

In stage 4 the best find came from one figure in a trace that nobody had read: a count of held columns that should never fall. Three stages had blamed the start on other things. Five runs in turn could not judge a rule for leaders, because steal moved a p99 between 0.25 and 5 s.
