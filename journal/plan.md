# The plan

This round grows the system, in four stages. **Stages 1 and 2 have landed, and neither met its goal. Stage 3 comes next, and begins with [what stage 2 left](#left-by-stage-2-in-order).** [The plan of format 5](plan-of-format-5.md) has the round before, and its leads that nobody has run.

| Stage | What | State |
|---|---|---|
| 1 | No fall-back, the light sender, dense rows, leaders that move, and locks beside busy programs | Landed. 44 machines carried 3 M rows a second, but the start's backlog lasted 18 s, where there should be none |
| 2 | Loans, no mailboxes, hard traffic, followers, trunks, membership by stripe and failover | Landed. 44 machines carry 4 M rows a second, but with a p99 of 0.7 to 7.1 s, and the mixed load collapsed |
| 3 | Growth, shared holds, and the operator's remaining tools | Next |
| 4 | No new protocol or format. The long run, the misses, the last check and the manual | |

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
| The independent checks | [check-of-stage-1.md](check-of-stage-1.md), [changed-tests-of-format-6.md](changed-tests-of-format-6.md), [check-of-stage-2.md](check-of-stage-2.md), [changed-tests-of-stage-2.md](changed-tests-of-stage-2.md) |

## Left by stage 2, in order

1. **The mixed load.** It collapsed at 2 M/s. A catalogue's lock gives 3 to 10 creations a second, and the mix wants 20. The hottest column gives 4 to 8 loans a second on full hosts, and joint rows alone want more, so stewards must commit those. The hosts that also run a follower are full. A row that another `Table`'s guard binds still locks. [The table](where-the-time-goes.md#stage-2) has the runs by ingredient.
2. **The start, and second leads.** They set the p99 at 4 M/s. The first second is untraced on 12 stripes. A machine with two leads falls behind, and the stage's last rule had the worst run. Compare it with fixed leaders, and try more stripes than machines once a machine has one server. A host spends 4 µs on a row in the thread of its links, and has no single loop.
3. **Faults miss their Musts** by three to twelve times. Any mirror that keeps stalling delays an election by a second. No reclaim was timed under the mixed load, and no run had a slow disk, a destroyed machine or 32 of 1,024 peers lost.
4. **A `lock` times out too late** in two seeds of a [wider search](loans.md), during a loss of power. It has no expected failure yet. **Tests that became laxer** are [listed](changed-tests-of-stage-2.md#laxer-and-left-so). 47 removals have no known catcher, and `fablock revoke` lost its test against a steward. The simulator never uses a trunk. Some simulated tests pass only by their seed.
5. **Membership.** Beats are still durable and on stripe 0, whose outage still blocks reclaims. The crowd factor is only partly gone.
6. **On memory,** 8 M/s, 16 M/s on `direct`, the large load at 4 M/s and `lock` under steal all miss their Musts. Idle `submit` missed its floor in two runs of twelve.
7. **Creating and starting** take 16 and 12 to 15 s, for Musts of 8. Mirrors still need a port for each stripe.
8. **CI** is still over 30 minutes, and nothing was done for that. Its tests take 35 minutes with every build cached, so quicker builds alone will not do.
9. **Not run:** the cases as a whole, `costs`, and most new features through C and Python. The benchmark takes a documented `busy` for a violation in a slow mixed run.
10. **From stage 1.** The identifiers that end in `_lines` count a column's units. A peek [may still miss a death](bugs/peek-during-a-repair-misses-the-death.md). Rows that were once [not erased](bugs/dropped-rows-once-not-erased.md) are untraced, and [backups under load](bugs/backups-run-out-of-time-under-load.md) have no fix.

## How the work went

Eight lanes on 32 cores kept the load between 100 and 250, so no lane could time anything, and a whole CI beside them took 31 minutes for its release tests alone. That run still found 28 failures early enough, of which 21 were tests or checkers that short frames had broken.
Lanes that rebased together compiled the same files at once, and missed the cache. A lock for each object cured that. The first run on the machines came at minute 55, while the lanes could still act on it, and changed the leaders' rule twice and the credit once. One run there was wasted on a kit whose build had not finished.

Stage 1's last commit was refused for [one test](bugs/backup-test-met-a-life-that-a-shortage-had-ended.md) that failed by luck. In stage 2 a quarter of the cluster gave the lanes real profiles in their first quarter of an hour, and a verdict on their first changes half an hour later. It could not show the start or the mixed load, which only the 44 machines did, at minute 70, and that left too little time. Run the mix first.
