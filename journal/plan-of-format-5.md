# The plan of the round that made format 5

This round only fixes bugs, in four stages. **All four are done, apart from what is listed below. What comes next is [those leftovers](#left-over-in-order), in order.** CI refused the first two stages for [one run of the audit](flaky-tests.md#the-audit-after-stage-2), and the first three for [a real bug that one test met by luck](bugs/closed-handle-sends-named-tuple-to-wrong-column.md). So all four were handed in together, as f7608145, and landed. A second pass of stage 4 followed, which CI refused for [a race that one test met by luck](bugs/outgoing-connection-keeps-server-from-its-port.md). Its commits were kept, and the round's last session was a third pass. [The plan of format 4](plan-of-format-4.md) has the round before.

After the second refusal the files of stages 1 to 3 came back without their commits. They are now the three commits that follow 82d99659. So a commit that the journal names for those stages is not in this history.

| Stage | What | State |
|---|---|---|
| 1 | A suite that passes every time. The losses, and the wrong answers and holes in security that need only plain use or an ordinary fault. An expected failure for each open bug | Done, with leftovers |
| 2 | The other wrong answers and holes. Hangs and crashes, and overload that ends. The three tables of tests: Ways, Calls and Sizes | Done, with leftovers |
| 3 | Late reclaims and calls. The gaps in the searches and the audit, and long searches. The manual | Done, with many leftovers |
| 4 | What is left, the minor bugs, and the last check | Done, with leftovers |

The round began by [setting aside the work that CI had refused](not-landed/README.md). Its code went with those commits, and only its journal is left.

## What was decided

| Decision | Entry |
|---|---|
| One plan moves a column's head, for guards and stewards | [planning-drops.md](planning-drops.md) |
| A source's offset has one rule in a restore | [offsets-after-a-restore.md](offsets-after-a-restore.md) |
| Evidence of a disk that went back is kept by the region's id | [witnesses.md](witnesses.md), [refused-writes.md](refused-writes.md) |
| Threads that outlive a lost guard are refused | [strays.md](strays.md) |
| `run` has a third process, and no PID namespace by default | [outliving-the-keeper.md](outliving-the-keeper.md) |
| The tests and promises that changed, by an independent reader | [changed-tests-after-format-4.md](changed-tests-after-format-4.md) |
| Format 5, the round's one new format | [format-5.md](format-5.md) |
| A call gives its locks back before it waits for another stripe or a disk | [waiting-with-no-lock.md](waiting-with-no-lock.md) |
| A busy column returns to its steward | [leaving-the-office.md](leaving-the-office.md) |
| The timekeeper's job goes to a fitter peer | [fitter-timekeepers.md](fitter-timekeepers.md) |
| Mirrors put up with a leader that is only busy | [overload.md](overload.md) |
| The tables of tests | [Ways](table-of-ways.md), [Calls](table-of-calls.md) and [Sizes](table-of-sizes.md) |
| The tests and promises that stage 2 changed, by an independent reader | [changed-tests-for-format-5.md](changed-tests-for-format-5.md) |
| What stage 3 changed in the tests and the manual, by an independent reader | [changed-tests-in-stage-3.md](changed-tests-in-stage-3.md) |
| What stage 4 changed in the tests, by an independent reader | [changed-tests-in-stage-4.md](changed-tests-in-stage-4.md) |
| What its second pass changed in the tests, by an independent reader | [changed-tests-at-the-end.md](changed-tests-at-the-end.md) |
| What its third pass changed in the tests, by an independent reader | [changed-tests-against-luck.md](changed-tests-against-luck.md) |
| The tests that failed by luck in the third pass | [Under the sanitizers](flaky-tests-under-sanitizers.md), [those of bugs](flaky-tests-of-bugs.md), and [in C++](flaky-tests-under-stalls.md) |
| The tests that failed by luck in stage 4 | [In Python](flaky-tests-in-python.md), and [in C++ and the audit](flaky-tests-in-cpp.md) |
| What held and what was missed at the end | [last-check-of-format-5.md](last-check-of-format-5.md) |
| What no reclaim can avoid | [bounds-of-a-reclaim.md](bounds-of-a-reclaim.md) |
| The gaps in the checks, and the long searches | [gaps-in-the-checks.md](gaps-in-the-checks.md) |
| The manual's contradictions and caveats | [the-manual-after-format-4.md](the-manual-after-format-4.md) |

## Left over, in order

The README's known issues are the whole list. These come first:

1. **Losses and wrong answers with a fix left to try.** Their files name a fix that nobody has built for [a transaction that a loss of power halves](bugs/power-loss-halves-transaction-unnamed.md), [a peer with no descriptor](bugs/peer-with-no-descriptor-has-no-witness.md) and [another user's paused run](bugs/recreated-file-runs-two-commands.md). Something is left of [another user after a restart](bugs/disk-snapshot-passes-for-another-user.md), [a file that is mounted by itself](bugs/mounted-file-confirms-after-deletion.md), [a new host name](bugs/new-host-name-forgets-set-aside-folder.md), [a page that went back](bugs/page-that-went-back-repeats-epochs.md), [a dead writer's row](bugs/power-loss-brings-back-dead-writers-row.md) and [a server's file that went back under a job](bugs/restore-of-servers-file-spares-command.md). No sure fix was found for the halved rows of a restore. Attempts failed at [the hot domain's floor](bugs/hot-domain-repeats-epochs-after-rollback.md), [the killed reaper's row](bugs/killed-reapers-row-lands-under-library-owner.md), [the order behind an `append_all`](bugs/later-row-passes-append-all.md) and [an offset behind dropped rows](bugs/power-loss-rewinds-offset-past-dropped-rows.md). [The index](bugs/README.md#the-round-after-format-4) marks the partial fixes.
2. **The rate of `lock` beside busy programs,** which [the round's fixes](#what-the-third-pass-cost) took to 60% of the release's.
3. **Overload through mirrors.** [Appends keep the steward from a hot column](bugs/appends-keep-steward-from-hot-column.md), and reclaims are then late. [On starved cores](bugs/overload-fills-senders-memory.md) leaders still fall, and [a mirror is at its gigabyte](bugs/mirror-outgrows-its-gigabyte.md).
4. **Late cases that still fail:** [dead-holder-waits-for-stripe](bugs/dead-holder-waits-for-stripe.md) and [unrelated-guard-keeps-rows-from-steward](bugs/unrelated-guard-keeps-rows-from-steward.md) each have a design that is not built.
5. **The checks.** [Their entry](gaps-in-the-checks.md) lists the gaps. The swarm gives [two](bugs/swarm-tries-before-an-owed-release-is-retried.md) false [alarms](bugs/swarms-steward-leaves-before-its-first-pass.md) on rare seeds.
6. **Bugs that fixes brought,** and that were kept because the old bug was worse: [guards-append-spreads-outage-to-healthy-stripe](bugs/guards-append-spreads-outage-to-healthy-stripe.md), [paused-writer-keeps-column-for-leaders-lease](bugs/paused-writer-keeps-column-for-leaders-lease.md), [containers-restore-shuts-out-original](bugs/containers-restore-shuts-out-original.md), the removals' share of [neighbours-fsync-on-slow-disk-revokes-holders](bugs/neighbours-fsync-on-slow-disk-revokes-holders.md), and the rest of [packing-stalls-event-loop](bugs/packing-stalls-event-loop.md), of [drop-syncs-whole-dataset-under-lock](bugs/drop-syncs-whole-dataset-under-lock.md) and of [crashed-job-in-namespace-blocks-next-run](bugs/crashed-job-in-namespace-blocks-next-run.md).
7. **The caveats** that [the manual's entry](the-manual-after-format-4.md) marks as unlisted.

## Leads that nobody has run

- A record on stripes once found 189 dropped rows not erased, with seed 73319 at a load of 125.
- Closing a table takes 2 s while a second table's bound append waits.
- `aio.lock` slows sharply with tens of thousands of waiters on one domain.
- A dataset's row numbers jump with no restore when its log passes a multiple of 2^39. Very small datasets sometimes keep far less than their limit of bytes.
- By reading, a waiter that is cut off from its domain's stripe, and holds a lock on another, keeps a grant until a peer has stayed for its lease.
- With 494 short cuts of stripes, a `lock` with a deadline of 18 ms returned after 6.5 s (`lone-silences-stops`, seed 901).
- `lock_all` of 40 dead holders' domains with a timeout of 5 ms succeeded after 0.87 s, at a round trip of 2 ms.
- Writers stalled for up to 2.8 s on busy cores when one mirror was cut off or its disk froze, and once for 5 s in a rolling upgrade.
- A dataset's row was once still there 3.3 s after a limit of 0.3 s, while tables were being replaced.
- A refused restore of a damaged, busy region also named healthy busy columns, in 12 runs of 27.
- `cluster` once mirrored a freshly formatted file that had old mirrors' marks beside it.
- Two leads did not come back: `sources()` that showed nothing after a loss of power, in 150 tries, and a `source()` that a full disk refused but made, in 7,400.
- By reading, a remnant is left of each of [format-spares-older-releases-command](bugs/format-spares-older-releases-command.md), [second-return-to-backup-is-undone](bugs/second-return-to-backup-is-undone.md), [restored-copy-kills-originals-command](bugs/restored-copy-kills-originals-command.md), [senders-queue-for-full-column](bugs/senders-queue-for-full-column.md) and [empty-column-refused-as-full](bugs/empty-column-refused-as-full.md). None has a row or a test.
- `backup --no-locks` accepts a backup that has not been restored, so it may hide that a file is an old copy.
- A running server whose file is cut to 4 MiB notices nothing. Its later rows survived a restore.
- An asyncio holder still waits for itself if its exit stack is in an async generator that is iterated, or behind a custom `__await__`.
- A pandas index named `"1"` is accepted beside a column named `1` with other values.
- A restore inside a container that has only the file, and then one on the host, once lowered the epochs. That would be a loss.
- On overloaded mirrors, one `append` with a timeout of 20 ms took 4.8 s.
- An older recorder crashed in its swarmed `offers` and `doubts` scenes, and nobody traced that.
- A state folder that takes just under 1 ms a write is waited for at every call, which leaves about 1,000 appends a second.
- Python's `with` raises `RuntimeError` if it ends while a callback's unlock is under way.
- A Polars `Object` column is stored as pointers.
- By reading, a folder that goes and comes back within one look at the marks still ends its table.
- `test_long_queues_fail_backup` failed once in about 45 runs, with eight copies on four cores.

## Testers

Each was a model that had written none of the code. The first three tested 82d99659. In stages 1 and 2 nearly all stopped by themselves before their time was up. From stage 2 on, each also lost up to 30 of those minutes to interruptions.

| Stage | Part | Minutes | Loss | Wrong | Security | Stuck | Late | Minor | What held |
|---|---|---|---|---|---|---|---|---|---|
| 1 | The core, with a record: loss of power, damage and moved mirrors | 40 | 2 | 3 | 1 | 1 | | 2 | 1.34 M requests under 827 faults, and 2,159 faults of mirrors. The checker rejected 64 of 64 forgeries. The judge of restores missed one of 34, untraced |
| 1 | C and C++: sources, following, holds and fences | 21 | 3 | 2 | | 1 | 1 | | Seven runs under kills, pauses and a full disk |
| 1 | `run`, `cluster`, `steward`, the relay and other users | 37 | 1 | 2 | | 2 | | 4 | 2,851 jobs under faults, and 576,000 relayed rows |
| 1 | The fixes of retention, datasets, pledges and receipts | 18 | 1 | 1 | | 1 | 1 | | About 120 random histories, 90 restarts of mirrors, and the pipeline's record on five seeds |
| 1 | The fixes of disks, restores and readers | 21 | 2 | | | 1 | | 1 | 386 restores, and 442 kills and pauses with no false report of an old record |
| 1 | The fixes of fences, flushes and trunks | 13 | | 3 | | 6 | 1 | | Five stress runs, and four mixes of old and new programs |
| 1 | The fixes of `run` | 20 | | 3 | | 2 | | | 17 ordinary jobs behaved as in the release |
| 2 | The core, with a record: stewards, tokens and leaders through mirrors | 49 | 1 | 4 | | | | 1 | 1.76 M requests under 1,825 faults, and 34 copies to mirrors that were far behind. Each of 21 rules rejected a forgery |
| 2 | Python, Arrow, added columns and retention | 43 | 2 | 1 | | | 3 | 1 | 60 M rows under 335 faults. The wrong answer is Polars's own |
| 2 | Restores, old disks and upgrades | 43 | 2 | 3 | | 2 | | | About 90 upgrades from four formats, 500 restores and 12 rolling upgrades |
| 2 | The fixes of fences and `run` | 14 | | 5 | | 3 | | 1 | 237 stalls of 16 kinds of change, and 196 faults of `run` |
| 2 | The fixes of stewards and outages | 11 | | | | 1 | | | 258,000 recorded requests under 326 faults |
| 2 | The fixes of retention, datasets and cursors | 20 | 1 | 1 | | 1 | 1 | | 3,462 reads across restores, and 17 M rows under faults |
| 2 | The fixes of servers and restores | 22 | | | | 1 | 2 | | 457,000 recorded rows under 316 faults, with two upgrades from format 4 |
| 3 | The core, with a record: by path, on `direct` and in crowds | 64 | 1 | | | 2 | 1 | | 76 M rows under 3,900 faults, and the pipeline's 1.19 M requests with strict times. Each of 21 checks rejected a forgery |
| 3 | Every call of Python, asyncio and Arrow at the stated limits | 60 | | 2 | | 2 | | 2 | 14 M followed rows under 501 faults. C was only read |
| 3 | Backups, `check` and moved mirrors | 59 | 2 | 2 | | 1 | 1 | 2 | About 700 restored backups, 2,600 trials of damage and 190 moves |
| 3 | The fixes of drops, restores, transactions and `top` | 30 | 1 | 1 | | 2 | 1 | 2 | 775,000 submissions, 12,160 sparse batches and 299 restores |
| 3 | The fixes of the lock | 24 | | | | 1 | | 2 | 6,400 changes under outages, and 355,000 peeks beside 3,724 faults |
| 3 | The fixes of stewards | 26 | 1 | | | 1 | 2 | | 54 recorded mixes on four layouts |
| 4 | The core, with a record, on every back end | 60 | 1 | | | | | | 10 M confirmed rows under 4,500 faults, in 121 runs. Each of 30 rules rejected a forgery |
| 4 | Every interface | 59 | | 3 | | 1 | 1 | 1 | 51 M rows of sources under 470 faults. All 33 programs of the release's manual ran with no upgrade step |
| 4 | Every recipe in the manual | 57 | | 3 | | 1 | | 1 | 160 backups, 900 restores, 190 changes of mirrors and 9 upgrades under load. It also listed 18 false sentences |
| 4 | The fixes of the tools | 25 | | 2 | | | | 3 | 588 revocations and restores under jobs, 829 backups and 28,000 removals |
| 4 | The fixes of rows | 22 | | | | | 2 | 2 | 521 tokens settled rightly over 5,100 pauses, and 8,600 timeouts of sources |
| 4 | The later fixes of restores, mirrors and tools | 19 | | 1 | | | 1 | | 228 restores with 287 kills, 195 killed upgrades and 220 backups of damaged regions |
| 4, again | The core, with a record, on every back end | 59 | | 1 | | | | 1 | 2.1 M calls under 10,700 faults, in 88 runs. Each of 39 rules rejected a forgery |
| 4, again | Every interface | 53 | 1 | 2 | | 1 | | 2 | 7.7 M rows of sources under 450 faults, and 39,000 cancelled calls |
| 4, again | The operator's tools, the package and pip | 51 | 1 | 2 | | 1 | | | 190 steps of an operator under load, 581 jobs and 60 killed restores. It also listed seven false sentences |
| 4, again | The fixes of stewards | 30 | | | 1 | 1 | | | 2.8 M outcomes under 344 faults, and 106 rounds of dead leaders |
| 4, again | The fixes of disks and `run` | 32 | | 2 | | | 1 | 1 | 1.2 M appends under faults, 100 upgrades and 2,000 emulated losses of power |
| 4, again | The fixes of Python and fences | 31 | | 4 | | 1 | | 2 | 1 M rows under signals, and 59 upgrades from format 4 |
| 4, a third time | The core, with a record, on every back end | 55 | 2 | 3 | | | | | 1.08 M writes under 6,314 faults, and 700 more losses of power. Its checkers rejected 51 of 51 forgeries |
| 4, a third time | Every interface | 50 | 1 | 2 | 1 | 2 | | 1 | 3,400 kills and pauses, 420 cut truncations and 1,850 losses of power |
| 4, a third time | The operator's tools | 52 | 4 | 1 | | 2 | 1 | 2 | 1,200 steps of an operator over 950,000 rows. It also listed 16 false or incomplete sentences |
| 4, a third time | The fixes of fences, `run`, ports and a restore | 23 | | 2 | | 2 | | 1 | 210 restores after the loss of two disks, and 112 restarts of mirrors |
| 4, a third time | The fixes of disks, restores and stewards | 28 | | | | 2 | 4 | | 3.4 M rows under 2,360 kills, and 800 losses of power |

The finds are not running out: every tester of stage 4 made at least one, in all three passes. No tester ran the fixes of the last two testers' finds, or that of [the restore that refused itself](bugs/reconnecting-restore-is-refused-by-itself.md). Most finds of the later testers were made by the fixes themselves. A rule for fences that guesses whom a thread works for had the most: ten finds in 13 minutes.
No tester has run stage 1's fixes of dates, cold pages, readers' limits, `cluster` and `direct`. In stage 2 none ran the fixes of damaged tags, stalled backups, SIGBUS or shortages of memory, or the fixes of the later testers' own finds. In stage 3 none ran the fixes of the servers or of older records, or again those of the later testers' finds.

The shared recorders ran at the start of stage 2, and not after its fixes. `pipeline` held on four layouts with seed 90417, and lost a client to a stray SIGHUP on the fifth. `ten-minutes` with seed 90418 held in 62 scenes of 67. One failure became a find, and three fit rules that the changelog has changed. In `lone-power` a server once said that its list of revocations was lost, which 1,500 more losses of power did not repeat.

They ran again at the start of stage 3. `pipeline` held on every layout with strict times. `ten-minutes` failed one scene, `lone-wide`, whose checker does not know that threads which outlive a lost guard are refused.

## Cases that needed a mended copy

Near the end of stage 2, on 8edba44a, 128 of 131 cases of loss, wrong answers, security and hangs passed. `hot-domain-repeats-epochs-after-rollback` failed, and the first two below were inconclusive. Three cases that need the whole machine and one that needs a guest were left out, and so were the controls.

Of the older cases, 294 passed on a crowded machine before that run was stopped, and five did not. `dataset-drops-keep-pages` ran out of time, most likely since each of its 6,000 drops now waits for the disk. `new-lifes-row-refused-as-revoked` meets the fence of another thread's guard, as the release's manual says. `append-passed-more-than-n-times` is a known issue on crowded cores. `busy-cores-reclaim-late` tripped over a thread that had ended, and `crowd-keeps-mirrors-leaderless` could not set its scene.

| Case | Why | The mend |
|---|---|---|
| `rollback-and-many-restarts-pass-client` | Its machine keeps `/dev/shm`, so the server now refuses before the client can | Call `empty_memory()` after `go_back()` |
| `expiry-after-restore-fails-caught-up-reader` | The last word of an annex's label now differs | Compare seven words, not eight |
| `killed-keeper-overlaps-other-user`, `run-outlives-lock`, `run-outlives-lock-in-other-group`, `killed-run-with-no-cgroup-keeps-lock` | They now strike the reaper, and not the keeper | Take the child of the first child |

`machine-snapshot-loses-rows-silently` passes only because it too keeps `/dev/shm`. That bug is not fixed.

## What stage 1 cost

Commits 82d99659 and f7ed43a9 in turn, three times, on a 32-core virtual machine that ran nothing else. Every load held its rate except the second, and no run had a violation. Times are p99s in ms.

| Load | Before | After |
|---|---|---|
| `lock` | 0.20, 0.13, 1.72 | 0.14, 0.13, 0.15 |
| `lock` beside 32 busy programs; thousands a second | 1,409, 1,116, 101; 311, 317, 397 | 109, 13, 286; 390, 399, 381 |
| `append` | 0.34, 0.49, 0.15 | 0.17, 0.16, 0.23 |
| `submit` | 0.17, 0.25, 0.14 | 0.17, 0.16, 0.26 |
| `submit` with a fault a second | 0.49, 0.25, 0.21 | 0.24, 0.51, 0.38 |
| `submit` at 4 M/s | 9.0, 7.8, 7.7 | 9.2, 9.8, **100** |
| Through mirrors | 20.1, 16.8, 16.4 | 18.5, **25.0**, **26.5** |
| Seconds for which the machine waited for its host's cores | 11, 5, 2 | 12, 20, 37 |

The last two loads were worse in the two rounds in which the new code also waited far longer for its host, and level in the round in which both waited alike. So these runs cannot tell a loss from noise, and it has not been traced.

These loads have no sources or retention, where the fixes do cost. By path on a disk, retention of a source's rows fell from about 600,000 to 205,000 rows a second. Through a steward, a source's column with a limit of 8 to 64 KiB takes 2.4 to 7 times fewer rows, since it now keeps that limit. Both are single runs on a crowded machine.
The changelog's upgrade steps are the cost in availability.

## What both stages cost

Commits 82d99659 and f2280041, in the same way. This time neither waited a second for its host. No run had a violation.

| Load | Before | After |
|---|---|---|
| `lock` | 0.17, 0.13, 0.24 | 0.14, 0.15, 0.13 |
| `lock` beside 32 busy programs; thousands a second | 293, 230, 562; 397, 381, 398 | **1,292**, **1,183**, 294; **349**, **315**, 394 |
| `append` | 0.22, 0.18, 0.21 | 0.20, 0.21, 0.17 |
| `submit` | 0.17, 0.12, 0.17 | 0.18, 0.20, 0.17 |
| `submit` with a fault a second | 0.56, 0.20, 0.28 | 0.44, 0.34, 0.30 |
| `submit` at 4 M/s | 8.2, 9.3, 7.9 | 9.1, 9.2, **15.2** |
| Through mirrors | 16.8, 15.7, 15.1 | 14.0, 17.2, 13.7 |

So stage 1's worse times through mirrors did not come back. The second load was worse in two runs of three. The release itself gave 311 and 317 thousand a second in stage 1, so that may be noise, but it has not been traced. The [second write of each tail](bugs/damaged-tag-drops-confirmed-row.md) is the first suspect.

Outside these loads, a loop of appends and drops on a dataset by path [fell from 4,700 to 160 a second](bugs/drop-syncs-whole-dataset-under-lock.md), and threads with a guard each through a server [lost a quarter](bugs/guards-row-outlives-failed-unlock.md).

## What all three stages cost

Commits 82d99659 and a03380b1, which lacks the last few fixes. No run had a violation.

| Load | Before | After |
|---|---|---|
| `lock` | 0.13, 0.13, 0.40 | 0.14, 0.50, **151** |
| `lock` beside 32 busy programs; thousands a second | 417, 125, 793; 399, 399, 337 | **715**, **1,736**, **1,736**; **341**, **278**, **284** |
| `append` | 0.16, 0.16, 20.5 | 0.19, 0.35, 15.5 |
| `submit` | 0.15, 0.15, 0.29 | 0.17, 0.23, 1.03 |
| `submit` with a fault a second | 0.29, 0.24, 1.13 | 0.32, 0.65, 0.38 |
| `submit` at 4 M/s | 8.6, 12.8, 97.5 | **66.7**, 10.8, **343** |
| Through mirrors | 27.9, 25.3, 21.4 | 14.5, 21.5, 31.2 |
| Seconds for which the machine waited for its host's cores | 0.6, 40, 35 | 0.5, 16, 36 |

Only the first pair was quiet. The second load has now been worse in five pairs of six, by up to 30%, so that is a real cost. Most of it came with 26c0216f, which writes each tail twice: over ten pairs, the median fell from 391 to 322 thousand a second against its parent. That fix stays, since it saves a confirmed row. The last run of `lock` also had 22 revocations. The 66.7 ms at 4 M/s came in the quiet pair, and is untraced.

## What all four stages cost

Commits 82d99659 and bcfb797f, before the second pass. Neither waited more than 2.7 s for its host, and no run had a violation or a timeout.

`lock` beside busy programs made 328, 398 and 370 thousand a second before, and 256, 256 and 294 after. That is 31% less at the median, where stage 3 had 18 to 30%. The light loads' p99s rose by 0.03 to 0.25 ms. The first suspect for both is [the `fstat` before each receipt](bugs/appends-confirmed-into-deleted-file.md), which was timed alone only from Python. Stage 3's bad p99 at 4 M/s did not come back.

## What the second pass cost

Commits 82d99659 and 8f2693f8, which lacks the last few fixes. [The manual](#what-the-fixes-of-050-cost) has the ranges. No run had a violation. The machines waited 2, 15 and 37 s for their host with the release, and 16, 21 and 3 s with the new code.

`lock` and `append` in memory no longer held 400,000 a second in any run, the quiet one included. They made 365, 329 and 317 thousand, and 335, 292 and 281. Beside busy programs `lock` made 207, 172 and 177 thousand, with 150,000 to 327,000 timeouts, against 398, 312 and 255 with none.
The suspect is [the look at the path](bugs/appends-confirmed-into-deleted-file.md) in each `complete()`, several of which are inside the lock. It keeps confirmed rows out of a file that was moved aside, so it stays. I took one of its two system calls away. Builds with and without it could not be told apart on the crowded machine, where even f7608145 made under 200,000.

## What the third pass cost

Commits 82d99659 and 16d6840a, which lacks the last few fixes. [The manual](#what-the-fixes-of-050-cost) has the ranges. No run had a violation, and none waited over 5 s for its host.

The second pass's loss had been [traced to the look at the path](bugs/appends-confirmed-into-deleted-file.md). With one look for each answer, `lock` and `append` hold 400,000 a second again. Beside busy programs `lock` made 228, 234 and 242 thousand, with up to 40,000 timeouts, against 395, 398 and 351 with none. A grant still looks inside the lock.

## How the work went

Processor time for builds was the limit. A whole build takes 110 core-minutes, so six lanes that each changed a common header waited ten minutes for one. A full run of the tests beside them finished two tests in ten minutes, and was stopped.
Next time, have the lanes build only what they run from the start, and stop them early enough for two quiet runs. One tester's copy of a sparse file filled the disk for three minutes.

In stage 2 the lanes built with little optimisation, precompiled headers and one cache, which halved that time. Their fixes then broke each other five times, in ways that only a run of the whole suite showed. One of those lost a row. Run it as soon as the first fixes have met.

In stage 3 the fixes were landed late, so their testers' finds came after the authors had stopped. Have each fix landed as soon as its own tests pass. The independent reader found two bugs that were called fixed only because their tests had changed, and a dozen promises that the shorter manual had lost.

In stage 4's second pass, five of the later testers' 13 finds were made by that hour's fixes, and the full suite caught a sixth such bug.

In stage 4 two helpers did nothing but repeat the tests on real processes, since one test's luck had twice refused everything. Several of those failures were bugs of the product.

In the third pass three helpers looked only for tests that can fail by luck. Several of the failures that anybody met were the product's. Two of those, both in restores, had been seen before and left untraced. Each showed in minutes once its own scene was run over and over. Trace every failure.

## What the fixes of 0.5.0 cost

`fablock-bench` ran the headline load on each version in turn, three times, on a 32-core virtual machine that ran nothing else. A run took 3 s on memory and 10 s through mirrors, after a warm-up of 1 s.

| Load | 0.4.0 | 0.5.0 |
|---|---|---|
| `lock`: p99 | 0.14-0.16 ms | 0.31-1.4 ms |
| `append`: p99 | 0.18-0.25 ms | 0.33-0.53 ms |
| `submit`: p99 | 0.16-0.22 ms | 0.25 ms |
| `submit` with a fault a second: p99 | 0.26-0.32 ms | 0.44-1.3 ms |
| `submit` at 4 M/s: p99 | 8-12 ms | 9-53 ms |
| `submit` through mirrors on disk: p99 | 14-21 ms | 15-18 ms |
| `lock` beside 32 busy programs: the rate | 351,000-398,000/s | **228,000-242,000/s, with timeouts** |

Every other load held its rate. By path, each grant and receipt asks the kernel whether the path still leads to the region's file, which is the largest cost. On a disk it also waits for the [state folder](../docs/restore.md). For a busy column, use `submit`.

