# The plan

This round grows the system, in four stages. **Stage 1 has landed, with its goal half met. Stage 2 comes next, and begins with [what stage 1 left](#left-by-stage-1-in-order).** [The plan of format 5](plan-of-format-5.md) has the round before, and its leads that nobody has run.

| Stage | What | State |
|---|---|---|
| 1 | No fall-back, the light sender, dense rows, leaders that move, and locks beside busy programs | Landed. 44 machines carried 3 M rows a second, but the start's backlog lasted 18 s, where there should be none |
| 2 | Loans, no mailboxes, hard traffic, followers, trunks, membership by stripe and failover | Next |
| 3 | Growth, shared holds, and the operator's remaining tools | |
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
| The independent checks | [check-of-stage-1.md](check-of-stage-1.md), [changed-tests-of-format-6.md](changed-tests-of-format-6.md) |

## Left by stage 1, in order

1. **The start.** The first second commits under half of its rows, and near the limit that backlog takes many seconds to drain. Taking cold columns is the first suspect. Nobody has measured it.
2. **Overload collapses.** Offered 4 M/s, the 44 machines committed about 2, which is less than they carry at 3. They made 39 hand-overs and revoked about 200 healthy lives.
3. **Leaders that move** have not been compared with fixed ones in their third form, at either load. A change of leader with no notice costs 1.3 to 3 s, in handshakes. The tester also saw mirrors that [kept electing](check-of-stage-1.md#finds) on a starved machine, which is untraced.
4. **The mixed load collapses** on the 44 machines at 1 M/s. **Not begun** are its remedies: the model of loans, and the deletion of offers and mailboxes. Serving [is worth more than was thought](worth-of-serving.md) to `submit` on memory, so win that back first. Lockers that leave no gap still hold rows up for 5 s.
5. **On memory,** `lock` still collapses under steal, [it and `append` are worse than format 5 with a little of it](waiting-on-memory.md#the-final-code-beside-the-release), idle `submit` is at or over its floor, and 40 peers to a core are worse than in format 5.
6. **The benchmark.** A large run's audit takes longer than its load: 31 to 55 s for 33. Creating the columns takes 33 to 47 s, and starting the peers 34 to 48 s. `scripts/compare targets` has the old targets. `judged` and `committed` are the steward's means, and not each row's own.
7. **CI** is still over 30 minutes. Only the joined tests and the precompiled headers have landed. The builds inside the FetchContent and Arm tests still use every core. `OverloadedSender.FewOfManyHeldColumnsGetATask` has become several times slower, in the simulator's reads, which is untraced. Under the thread sanitizer it was taken for hung at 202 s, so that is now its recorded time. Alone it takes 139.
8. **Not run:** the cases of `bugs.txt` as a whole, and the older cases, many of which count positions in lines or read private headers. No test has lost power under the servers' direct writes on a real disk. The recorders need a copy that takes a position's unit from its column. No new feature was timed through C, Python or the command.
9. **Small things.** The identifiers that end in `_lines` now count a column's units. A peek [may still miss a death](bugs/peek-during-a-repair-misses-the-death.md) behind a live caller, by reading. Rows that were once [not erased](bugs/dropped-rows-once-not-erased.md) are untraced, and [backups under load](bugs/backups-run-out-of-time-under-load.md) have no fix.

## How the work went

Eight lanes on 32 cores kept the load between 100 and 250, so no lane could time anything, and a whole CI beside them took 31 minutes for its release tests alone. That run still found 28 failures early enough, of which 21 were tests or checkers that short frames had broken.
Lanes that rebased together compiled the same files at once, and missed the cache. A lock for each object cured that. The first run on the machines came at minute 55, while the lanes could still act on it, and changed the leaders' rule twice and the credit once. One run there was wasted on a kit whose build had not finished.
