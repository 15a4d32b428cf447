# Bugs

The newest bugs are [at the end](#the-round-after-format-4). The sections before that are of earlier rounds.

The work on format 3 had four stages. [The plan](../plan-of-format-4.md) has the work since. [The last check](../last-check.md) ended it. CI refused stage 1 for [a fork under the address sanitizer](../forks-under-asan.md), and stage 3 for
[a race in one test](../flaky-tests.md). Every tester up to the very last found a new bug, so more remain than are known.

## What is left

1. The open and partly fixed bugs below, worst first.
2. [What the testers of format 4 found](../checks-of-format-4.md) and nobody has fixed.
3. The removals that [go unnoticed](../removals.md), and the two longest searches. `orders --peers 3` was stopped unfinished after over three CPU-hours, with no violation until then.
4. The checkers. The search's 250 ms start at the last fault, and it accepts `unavailable` from any change that has a deadline, though only 2 s of silence should explain it. The audit has no power loss of a server, and its N counts every command that
   overlaps a wait, not those alive at once. `tests/ubsan.supp` stays; [sanitizers.md](../sanitizers.md) weighs the ways to be rid of it.
5. Limits that stand by argument alone: see those of the [lock](../limits-lock.md), [rows](../limits-rows.md), [calls](../limits-calls.md), [disks](../limits-disks.md) and [hosts](../limits-hosts.md). Several fixed bugs' files end with a remnant that has no test.
6. Most expected failures are not strict, so a fix does not announce itself: take the mark off by hand.

## Promises that a fix narrowed

Each is in the manual, and in the changelog where it needs a step.

| Promise of the release | Now | Why |
|---|---|---|
| A peer's rows keep the order of their calls | An append under a guard passes another thread's `submit_all` | [The two would deadlock](append-deadlocks-behind-joint-row.md) |
| A thread hears of each lost row once | A new thread, task or pool's job hears of it until its sender has | [Nothing says whom it flushes for](../flush-and-order.md) |
| A pause shorter than the lease costs nothing | On `direct`, off x86-64, a repairer that pauses inside a store is killed | Promise 4 won. It is a known issue |
| A file is refused after any restart | Not if its last peer closed it. A snapshot of a closed file is then caught only by the state folder | [A clean restart needed a restore](clean-restart-refuses-region.md) |

## Leads with no test

- **The audit can fail on a machine that is far overloaded.** Its `reconnect` and `failover` did. The second was probably [close-leaves-served-column-dirty](close-leaves-served-column-dirty.md).
- `swarm/servers/5126/4/1000` gives up a call too late, and did not before stage 4. It looks like [two-stalls-double-the-grace](two-stalls-double-the-grace.md), but nobody has shown that.
- `status --all --json` printed nothing three times, just after a server's pause. Its error was not kept, and 424 more tries did not show it.
- By reading: a signal handler that needs the catalogue through a second `Table` waits for its own thread.
- `swarm/servers/1/4/500` once made no progress, and one seed of the mirrors' search too. Neither came again, and no cause was found.
- The case `revoked-peer-hangs-after-move` once waited 15 s in vain for mirror 0 to lead, on a busy machine. It passed when run again.
- One run of 192 peers carried a third of its load before any kill ([one-sweeper.md](../one-sweeper.md#on-real-processes)).
- A thread with a stack of 16 KiB crashes over TLS, and `chroot` after opening by path gives `bad_region`.

## The testers

All were models, and each was new to the code. Most of stage 2's stopped after 10 to 50 minutes. Stage 3's first three worked for 45 to 52, and the others for 10 to 35. Stage 4's first three worked for 55, and the others for about 30. [costs-of-format-3.md](../costs-of-format-3.md) has what the fixes cost.

| Stage | What it tested | Finds | What held |
|---|---|---|---|
| 1 | The release's core, with a record of its own | 13 | 667 runs, 49 M calls and 38,000 faults. Its check of promise L10 passed a forgery, so proves nothing |
| 1 | The release's clients | 10 | |
| 1 | The release's tools | 11 | |
| 1 | The fixes of rows and guards | 9 | 1.7 M rows under 550 faults; 3,077 unknown tokens settled; 266 flipped bits |
| 1 | Those of disks and restores | 9 | 39 upgrades, 110 disks put back, 169 pairs of killed restores, 14 backups |
| 1 | Those of mirrors and `run` | 5 | 12 runs of mirrors, 122 foundings |
| 1 | Those of deadlines and exits | 6 | About 410 stalled calls |
| 1 | The new sweep | 4 | About 16,000 faults with no two owners; 175 dead holders all freed; 864 peeks |
| 1 | The new proofs of death | 6 | About 12,000 grants under 214 kills and stops; 129 nested runs |
| 1 | The later fixes of the marks | 6 | About 14,000 opens under 438 kills and pauses with no false refusal; 40 histories of three stripes |
| 2 | The core through servers, with a record | 8 | 106 scenes and 26,737 faults, with a forgery rejected for each of 12 promises. It did not judge times, since the machine was saturated |
| 2 | Python, asyncio and Arrow | 11 | 241,822 rows under kills and pauses; 105 histories of datasets; 59 upgrades |
| 2 | The upgrade, restores and old disks | 13 | About 650 histories across the three formats |
| 2 | The fixes of flushes, verdicts and datasets | 5 | 2.1 M rows under 189 faults; 96 killed packers; 1,475 restores |
| 2 | Those of hosts and jobs | 6 | 194 takeovers across namespaces; 720 execs; 234 restarts of containers |
| 2 | Those of disks and mirrors | 4 | 230 disks that dropped out; 24 upgrades; 151 faults of mirrors |
| 2 | Those of the lock | 6 | 274,000 grants under 3,364 kills and pauses |
| 2 | Those of deadlines, backups and rows | 9 | About 1,100 cuts in mid-call; 1,200 backups; 6,000 growths |
| 2 | Those of `direct`, and of moved copies | 6 | 381,912 grants under 948 faults; 11,065 scans |
| 2 | The later fixes of lost stripes and old copies | 6 | 4,524 rows for several columns under 177 faults; 1,197 kills; 12 staggered outages |
| 3 | The core by path and on `direct`, with a record | 15 | 250 scenes and 90,000 faults, with 35 kinds of forgery rejected; 4 M rows in 90,000 terms of leaders |
| 3 | C, `run`, datasets and the examples | 19 | 670,000 rows under 1,305 faults; 1.45 M operations of the dictionaries |
| 3 | Moves of mirrors, backups and `check` | 12 | 750 backups restored; 240 operations on mirrors; 7,000 checks with no false alarm |
| 3 | The fixes of fences, and of repairs on `direct` | 11 | 5,632 cancellations; 614 deaths with paused survivors |
| 3 | Those of marks, full mirrors and restores | 7 | 364 power cuts; 654 histories of growths |
| 3 | Those of silent stripes and tied rows | 10 | 66,000 commits on three stripes under 950 faults |
| 3 | Those of backups, `run` and the sweep | 7 | 550 backups; 700,000 peeks across 1,554 kills |
| 3 | The fixes of those finds | 8 | 25,178 leaders' rows in 77 terms; 505 starts of copied files |
| 3 | And the fixes of those | 6 | 27 double cuts of nested jobs; 29,428 rows through the compactors |
| 4 | The core on every back end, with a record | 4 | 762 scenes, 5.1 M grants, 47.6 M rows and 41,600 faults, with 27 forgeries rejected |
| 4 | Every interface, and the release's programs | 10 | 1.05 M calls under 1,363 faults; 192 M rows of datasets; all of the release's examples |
| 4 | Every recipe in the manual | 7, and 15 slips of the manual | 1,190 recipes of mirrors under 1,269 faults; 500 killed formats and restores |
| 4 | The fixes of mirrors and restores | 2 | 760 foundings; 376 lost disks; 260 killed restores |
| 4 | Those of calls and jobs | 8 | 116 scenes with 6,694 faults; 366 chains of wrappers, with no bystander killed |
| 4 | Those of Python | 5 | The earlier finds' tests on uvloop, aiohttp and AnyIO; 1,285 of CPython's tests of asyncio |
| 4 | The fixes of those finds | 7 | 300,000 calls; 476 killed runs; 1,100 restores, formats and restarts |
| 4 | The last check, by two models | 4 | [Its own entry](../last-check.md) |

They, and one reviewer, also judged the tests that the fixes changed. Several had been weakened, and were put back. These are still weaker than what they replaced, or than their case:

- `Repairer.RepairLivesRunOut` allows over 1 s, where the old test held a peer with no repair life left to 250 ms by revoking it. That limit is a known issue now.
- `Direct.DirectWritersStarveHeartbeat` calls `expedite()` itself, and `test_direct_large_crash_fences_host` has no second host.
- The `SweepsDuty` limits start six round trips after the revocation.
- A test on real processes allows a minute once its bug is fixed, where it allowed 3 to 5 s as an expected failure. So `test_append_deadlocks_behind_joint_row` would not notice a stall of 10 s.
- Four tests on real processes judged a time or rested on luck, and are now in the simulator only: those of lost-replies-stall-stripe, slow-follower-takes-the-lead, paused-waiter-blocks-torn-reclaim and standby-of-many-takes-over-late.
- `test_returning_follower_fills_memory` allows 900 MiB under 2.3 times the load, where it allowed 384, and `test_full_logs_deadlock_after_restart` has larger disks.
- `test_confined_survivor_waits_for_paused_holder` was never seen to fail without its fix, and `ManyDeaths.LargeClusterStallsAfterDeaths` passes without one.
- `test_full_disk_blocks_drop_at_first` now waits until the server knows that it is full, and `TwoStripes.TwoStallsDoubleTheGrace` no longer covers a single `lock()`.
- [Some that failed by luck](../flaky-tests.md): the audit's `fairness` ends a peek's wait at the first epoch that its record lacks, and `Direct.OverwritingShutsOutTheOldPeersOfEveryHost` waits for the other host's answer. Nobody else has checked the latter.

Many new C++ tests of stages 2 and 3 were not run against their bugs.


## Every bug

| Harm | Fixed | Partly fixed | Open |
|---|---|---|---|
| loss | 140 | 7 | 0 |
| wrong | 139 | 4 | 0 |
| security | 24 | 1 | 0 |
| late | 60 | 12 | 4 |
| stuck | 199 | 5 | 8 |
| minor | 48 | 0 | 5 |

A bug that has a file has its finder there. *Plain* needs only plain use or an ordinary fault.

| Bug | Harm | Trigger | State |
|---|---|---|---|
| [backup-during-growth-loses-rows](backup-during-growth-loses-rows.md) | loss | plain | fixed |
| [backup-tears-transaction](backup-tears-transaction.md) | loss | plain | fixed |
| [cancelled-thread-leaves-clean](cancelled-thread-leaves-clean.md) | loss | plain | fixed |
| [child-flush-eats-parents-loss](child-flush-eats-parents-loss.md) | loss | plain | fixed |
| [deposed-leader-drops-rows](deposed-leader-drops-rows.md) | loss | plain | fixed |
| [deposed-thread-appends-through-new-guard](deposed-thread-appends-through-new-guard.md) | loss | plain | fixed |
| [exit-drops-submitted-rows](exit-drops-submitted-rows.md) | loss | plain | fixed |
| [exit-handlers-rows-vanish](exit-handlers-rows-vanish.md) | loss | plain | fixed |
| [exit-under-static-guard-leaves-clean](exit-under-static-guard-leaves-clean.md) | loss | plain | fixed |
| [exit-under-static-mutex-leaves-clean](exit-under-static-mutex-leaves-clean.md) | loss | plain | fixed |
| [failed-append-unfences-deposed-thread](failed-append-unfences-deposed-thread.md) | loss | plain | fixed |
| [first-leader-empties-all-mirrors](first-leader-empties-all-mirrors.md) | loss | plain | fixed |
| [flush-confirms-lost-rows](flush-confirms-lost-rows.md) | loss | plain | fixed |
| [forced-init-misses-other-stripes](forced-init-misses-other-stripes.md) | loss | plain | fixed |
| [forked-worker-signal-damages-region](forked-worker-signal-damages-region.md) | loss | plain | fixed |
| [fuse-grow-loses-data](fuse-grow-loses-data.md) | loss | plain | fixed |
| [killed-forced-init-repeats-epochs](killed-forced-init-repeats-epochs.md) | loss | plain | fixed |
| [killed-restore-drops-promised-row](killed-restore-drops-promised-row.md) | loss | plain | fixed |
| [killed-restore-loses-rows](killed-restore-loses-rows.md) | loss | plain | fixed |
| [ledger-takes-logs-write-error](ledger-takes-logs-write-error.md) | loss | plain | fixed |
| [moved-servers-old-disk-returns](moved-servers-old-disk-returns.md) | loss | plain | fixed |
| [note-left-by-init-vouches-for-mirrors](note-left-by-init-vouches-for-mirrors.md) | loss | plain | fixed |
| [null-rows-overflow-block](null-rows-overflow-block.md) | loss | plain | fixed |
| [old-verdict-passes-for-new](old-verdict-passes-for-new.md) | loss | plain | fixed |
| [other-threads-flush-hides-lost-row](other-threads-flush-hides-lost-row.md) | loss | plain | fixed |
| [power-loss-in-restore-erases-bytes](power-loss-in-restore-erases-bytes.md) | loss | plain | fixed |
| [racing-forced-inits-repeat-epochs](racing-forced-inits-repeat-epochs.md) | loss | plain | fixed |
| [refused-append-clears-dirty](refused-append-clears-dirty.md) | loss | plain | fixed |
| [remade-dataset-reuses-row-numbers](remade-dataset-reuses-row-numbers.md) | loss | plain | fixed |
| [remade-dataset-skips-rows](remade-dataset-skips-rows.md) | loss | plain | fixed |
| [restart-forgets-old-disk](restart-forgets-old-disk.md) | loss | plain | fixed |
| [restore-erases-rows-behind-lost-page](restore-erases-rows-behind-lost-page.md) | loss | plain | fixed |
| [restore-of-one-stripes-file-drops-rows](restore-of-one-stripes-file-drops-rows.md) | loss | plain | fixed |
| [restored-backup-commits-alone](restored-backup-commits-alone.md) | loss | plain | fixed |
| [retried-relation-commits-nothing](retried-relation-commits-nothing.md) | loss | plain | fixed |
| [retried-stream-commits-nothing](retried-stream-commits-nothing.md) | loss | plain | fixed |
| [settling-storm-loses-rows-at-close](settling-storm-loses-rows-at-close.md) | loss | plain | fixed |
| [signal-handler-spoils-guards-read](signal-handler-spoils-guards-read.md) | loss | plain | fixed |
| [threaded-submit-hides-lost-row](threaded-submit-hides-lost-row.md) | loss | plain | fixed |
| [timed-out-awaits-use-up-descriptors](timed-out-awaits-use-up-descriptors.md) | loss | plain | fixed |
| [timed-out-threaded-flush-eats-loss](timed-out-threaded-flush-eats-loss.md) | loss | plain | fixed |
| [to-thread-flush-confirms-lost-row](to-thread-flush-confirms-lost-row.md) | loss | plain | fixed |
| [truncating-tails-splits-joint-row](truncating-tails-splits-joint-row.md) | loss | plain | fixed |
| [upgrade-to-mirrors-wipes-stripe](upgrade-to-mirrors-wipes-stripe.md) | loss | plain | fixed |
| [wait-for-helper-hides-lost-row](wait-for-helper-hides-lost-row.md) | loss | plain | fixed |
| [closing-before-unlock-drops-rows](closing-before-unlock-drops-rows.md) | loss | rare | fixed |
| [copy-from-before-old-server-opens](copy-from-before-old-server-opens.md) | loss | rare | fixed |
| [copy-restored-a-little-higher-repeats-epochs](copy-restored-a-little-higher-repeats-epochs.md) | loss | rare | fixed |
| [damaged-name-halves-transaction-in-backup](damaged-name-halves-transaction-in-backup.md) | loss | rare | fixed |
| [damaged-promised-row-vanishes](damaged-promised-row-vanishes.md) | loss | rare | fixed |
| [damaged-record-halves-transaction-in-backup](damaged-record-halves-transaction-in-backup.md) | loss | rare | fixed |
| [direct-cloned-child-writes-late](direct-cloned-child-writes-late.md) | loss | rare | fixed |
| [disk-snapshot-repeats-epochs](disk-snapshot-repeats-epochs.md) | loss | rare | partly fixed |
| [exit-leaves-late-guard-clean](exit-leaves-late-guard-clean.md) | loss | rare | fixed |
| [failed-write-back-loses-writes](failed-write-back-loses-writes.md) | loss | rare | partly fixed |
| [filled-mirrors-set-aside-folders-serve](filled-mirrors-set-aside-folders-serve.md) | loss | rare | fixed |
| [first-releases-copy-outranks-marks](first-releases-copy-outranks-marks.md) | loss | rare | fixed |
| [flipped-bit-drops-committed-row](flipped-bit-drops-committed-row.md) | loss | rare | fixed |
| [forced-init-reuses-row-numbers](forced-init-reuses-row-numbers.md) | loss | rare | fixed |
| [forced-init-skips-damaged-record](forced-init-skips-damaged-record.md) | loss | rare | fixed |
| [growth-in-place-evicts-neighbour](growth-in-place-evicts-neighbour.md) | loss | rare | fixed |
| [growth-past-flipped-name-loses-row](growth-past-flipped-name-loses-row.md) | loss | rare | fixed |
| [half-written-back-disk-repeats-epochs](half-written-back-disk-repeats-epochs.md) | loss | rare | fixed |
| [idle-founder-serves-empty-stripe](idle-founder-serves-empty-stripe.md) | loss | rare | fixed |
| [inherited-receipts-close-childs-file](inherited-receipts-close-childs-file.md) | loss | rare | fixed |
| [inspected-old-copy-outcounts-live-file](inspected-old-copy-outcounts-live-file.md) | loss | rare | fixed |
| [killed-restore-trusts-staging-note](killed-restore-trusts-staging-note.md) | loss | rare | fixed |
| [later-deed-drops-restored-stripe-silently](later-deed-drops-restored-stripe-silently.md) | loss | rare | fixed |
| [long-number-wipes-compactors-totals](long-number-wipes-compactors-totals.md) | loss | rare | fixed |
| [looked-at-old-copy-outranks-live-file](looked-at-old-copy-outranks-live-file.md) | loss | rare | fixed |
| [lost-first-stripe-drops-sound-rows](lost-first-stripe-drops-sound-rows.md) | loss | rare | fixed |
| [lost-mirror-elects-lagging-one](lost-mirror-elects-lagging-one.md) | loss | rare | fixed |
| [machine-snapshot-repeats-epochs](machine-snapshot-repeats-epochs.md) | loss | rare | partly fixed |
| [memory-server-forgets-lost-disk](memory-server-forgets-lost-disk.md) | loss | rare | fixed |
| [mended-record-drops-transaction](mended-record-drops-transaction.md) | loss | rare | fixed |
| [mirror-ignores-lone-mark](mirror-ignores-lone-mark.md) | loss | rare | fixed |
| [mirrors-accept-outdated-restored-backup](mirrors-accept-outdated-restored-backup.md) | loss | rare | fixed |
| [moved-serves-unrestored-backup](moved-serves-unrestored-backup.md) | loss | rare | fixed |
| [moved-stripes-old-file-restores-by-path](moved-stripes-old-file-restores-by-path.md) | loss | rare | fixed |
| [old-copy-passes-without-mark](old-copy-passes-without-mark.md) | loss | rare | fixed |
| [old-mirror-undoes-backup-restore](old-mirror-undoes-backup-restore.md) | loss | rare | fixed |
| [old-snapshot-loses-grown-domain](old-snapshot-loses-grown-domain.md) | loss | rare | fixed |
| [openssl-cleanup-loses-closing-rows](openssl-cleanup-loses-closing-rows.md) | loss | rare | fixed |
| [other-programs-sync-hides-failed-write-back](other-programs-sync-hides-failed-write-back.md) | loss | rare | partly fixed |
| [other-region-forgets-set-aside-folder](other-region-forgets-set-aside-folder.md) | loss | rare | fixed |
| [paused-peer-lets-refused-write-pass](paused-peer-lets-refused-write-pass.md) | loss | rare | fixed |
| [peer-without-sysfs-hides-remount](peer-without-sysfs-hides-remount.md) | loss | rare | fixed |
| [recent-copy-repeats-epochs](recent-copy-repeats-epochs.md) | loss | rare | fixed |
| [refill-wipes-second-copy-of-acknowledged-rows](refill-wipes-second-copy-of-acknowledged-rows.md) | loss | rare | fixed |
| [reformatted-servers-set-aside-folder-serves](reformatted-servers-set-aside-folder-serves.md) | loss | rare | fixed |
| [refused-transaction-spoils-draft](refused-transaction-spoils-draft.md) | loss | rare | fixed |
| [remounted-disk-repeats-epochs](remounted-disk-repeats-epochs.md) | loss | rare | partly fixed |
| [restore-blanks-grown-domain](restore-blanks-grown-domain.md) | loss | rare | fixed |
| [restore-drops-domain-for-its-name](restore-drops-domain-for-its-name.md) | loss | rare | fixed |
| [restore-drops-full-datasets-rows](restore-drops-full-datasets-rows.md) | loss | rare | fixed |
| [restore-drops-grown-columns-rows](restore-drops-grown-columns-rows.md) | loss | rare | fixed |
| [restore-evicts-grown-domain](restore-evicts-grown-domain.md) | loss | rare | fixed |
| [restore-ignores-better-disks-rows](restore-ignores-better-disks-rows.md) | loss | rare | fixed |
| [restore-loses-rows-across-gap](restore-loses-rows-across-gap.md) | loss | rare | fixed |
| [restore-mends-head-wrongly](restore-mends-head-wrongly.md) | loss | rare | fixed |
| [restore-migrates-again-over-sound-stripe](restore-migrates-again-over-sound-stripe.md) | loss | rare | fixed |
| [restore-misplaces-grown-domain](restore-misplaces-grown-domain.md) | loss | rare | fixed |
| [restore-misses-rows-of-lost-growth](restore-misses-rows-of-lost-growth.md) | loss | rare | fixed |
| [restore-prefers-damaged-mirror](restore-prefers-damaged-mirror.md) | loss | rare | fixed |
| [restore-regrows-wrapped-dataset](restore-regrows-wrapped-dataset.md) | loss | rare | fixed |
| [restore-through-sound-server-takes-no-number](restore-through-sound-server-takes-no-number.md) | loss | rare | fixed |
| [second-dax-node-unfences-holder](second-dax-node-unfences-holder.md) | loss | rare | fixed |
| [second-exception-leaves-clean](second-exception-leaves-clean.md) | loss | rare | fixed |
| [second-operator-restore-repeats-epochs](second-operator-restore-repeats-epochs.md) | loss | rare | fixed |
| [second-restore-erases-sound-stripe](second-restore-erases-sound-stripe.md) | loss | rare | fixed |
| [second-return-reuses-positions](second-return-reuses-positions.md) | loss | rare | fixed |
| [second-serve-forgets-failed-sync](second-serve-forgets-failed-sync.md) | loss | rare | fixed |
| [served-place-forgets-its-epochs](served-place-forgets-its-epochs.md) | loss | rare | fixed |
| [set-aside-file-lowers-epochs](set-aside-file-lowers-epochs.md) | loss | rare | fixed |
| [set-aside-folder-lowers-epochs](set-aside-folder-lowers-epochs.md) | loss | rare | fixed |
| [set-aside-older-file-grants-once](set-aside-older-file-grants-once.md) | loss | rare | fixed |
| [shared-file-misses-old-copy](shared-file-misses-old-copy.md) | loss | rare | fixed |
| [snapshot-before-replacement-lowers-epochs](snapshot-before-replacement-lowers-epochs.md) | loss | rare | fixed |
| [snapshot-restore-ignores-second-mark](snapshot-restore-ignores-second-mark.md) | loss | rare | fixed |
| [stale-stripe-wipes-moved-one](stale-stripe-wipes-moved-one.md) | loss | rare | fixed |
| [static-program-cancel-leaves-clean](static-program-cancel-leaves-clean.md) | loss | rare | fixed |
| [stray-server-splits-clients](stray-server-splits-clients.md) | loss | rare | fixed |
| [swapped-stripe-files-serve-blank](swapped-stripe-files-serve-blank.md) | loss | rare | fixed |
| [thread-pool-flush-eats-loss](thread-pool-flush-eats-loss.md) | loss | rare | fixed |
| [timed-out-threaded-flush-silences-close](timed-out-threaded-flush-silences-close.md) | loss | rare | fixed |
| [twin-outcounts-live-file](twin-outcounts-live-file.md) | loss | rare | fixed |
| [two-old-mirror-disks-lose-rows](two-old-mirror-disks-lose-rows.md) | loss | rare | partly fixed |
| [two-old-mirror-files-lose-rows](two-old-mirror-files-lose-rows.md) | loss | rare | fixed |
| [unit-restart-deletes-shm-regions](unit-restart-deletes-shm-regions.md) | loss | rare | fixed |
| [unused-copies-wipe-first-releases-file](unused-copies-wipe-first-releases-file.md) | loss | rare | fixed |
| [unused-copy-wipes-path-rows](unused-copy-wipes-path-rows.md) | loss | rare | fixed |
| [unused-mirror-wipes-lost-two](unused-mirror-wipes-lost-two.md) | loss | rare | fixed |
| [unused-stripe-serves-among-used-ones](unused-stripe-serves-among-used-ones.md) | loss | rare | fixed |
| [upgrade-hides-flipped-bit](upgrade-hides-flipped-bit.md) | loss | rare | fixed |
| [upgraded-original-of-restored-copy-repeats-epochs](upgraded-original-of-restored-copy-repeats-epochs.md) | loss | rare | fixed |
| [upgraded-place-forgets-its-restore](upgraded-place-forgets-its-restore.md) | loss | rare | fixed |
| [upgraded-servers-set-aside-folder-serves](upgraded-servers-set-aside-folder-serves.md) | loss | rare | fixed |
| [upgraded-set-aside-file-lowers-epochs](upgraded-set-aside-file-lowers-epochs.md) | loss | rare | fixed |
| [used-old-disk-outranks-live-file](used-old-disk-outranks-live-file.md) | loss | rare | fixed |
| [backup-misses-bytes-that-change-back](backup-misses-bytes-that-change-back.md) | loss | rare | fixed |
| [copy-with-many-starts-is-believed](copy-with-many-starts-is-believed.md) | loss | rare | fixed |
| [note-left-by-init-vouches-for-a-distant-server](note-left-by-init-vouches-for-a-distant-server.md) | loss | rare | fixed |
| [pool-thread-flush-passes-lost-row](pool-thread-flush-passes-lost-row.md) | loss | plain | fixed |
| [pool-worker-drops-rows](pool-worker-drops-rows.md) | loss | plain | fixed |
| [restore-drops-known-missing-writes](restore-drops-known-missing-writes.md) | loss | rare | fixed |
| [restore-loses-data-with-status-0](restore-loses-data-with-status-0.md) | loss | plain | fixed |
| [worker-refused-rows-silent](worker-refused-rows-silent.md) | loss | plain | fixed |
| [accept-loops-handlers-escape-fence](accept-loops-handlers-escape-fence.md) | wrong | plain | fixed |
| [aio-submit-reorders-rows](aio-submit-reorders-rows.md) | wrong | plain | fixed |
| [aiohttp-on-uvloop-escapes-leaders-fence](aiohttp-on-uvloop-escapes-leaders-fence.md) | wrong | plain | fixed |
| [append-all-overtakes-submit](append-all-overtakes-submit.md) | wrong | plain | fixed |
| [append-prints-position-zero](append-prints-position-zero.md) | wrong | plain | fixed |
| [c-guards-epoch-leaves-thread-unfenced](c-guards-epoch-leaves-thread-unfenced.md) | wrong | plain | fixed |
| [compactor-miscounts-saved-file](compactor-miscounts-saved-file.md) | wrong | plain | fixed |
| [csv-hides-blank-rows](csv-hides-blank-rows.md) | wrong | plain | fixed |
| [csv-hides-null-rows](csv-hides-null-rows.md) | wrong | plain | fixed |
| [dataset-changes-numpy-values](dataset-changes-numpy-values.md) | wrong | plain | fixed |
| [deposed-blocks-tasks-outlive-fence](deposed-blocks-tasks-outlive-fence.md) | wrong | plain | fixed |
| [deposed-leaders-handlers-append](deposed-leaders-handlers-append.md) | wrong | plain | fixed |
| [distant-mirrors-reported-down](distant-mirrors-reported-down.md) | wrong | plain | fixed |
| [empty-column-cursor-refused-after-restore](empty-column-cursor-refused-after-restore.md) | wrong | plain | fixed |
| [exit-handler-escapes-dead-guard](exit-handler-escapes-dead-guard.md) | wrong | plain | fixed |
| [failed-async-append-still-lands](failed-async-append-still-lands.md) | wrong | plain | fixed |
| [failed-drop-drops-rows](failed-drop-drops-rows.md) | wrong | plain | fixed |
| [failed-query-retry-stores-nothing](failed-query-retry-stores-nothing.md) | wrong | plain | fixed |
| [far-stripe-backup-names-free-domains](far-stripe-backup-names-free-domains.md) | wrong | plain | fixed |
| [far-stripe-refuses-tries](far-stripe-refuses-tries.md) | wrong | plain | fixed |
| [fenced-transaction-lands-under-next-leader](fenced-transaction-lands-under-next-leader.md) | wrong | plain | fixed |
| [finished-race-refuses-its-loser](finished-race-refuses-its-loser.md) | wrong | plain | fixed |
| [finished-run-kills-queued-job](finished-run-kills-queued-job.md) | wrong | plain | fixed |
| [forced-format-overlaps-commands](forced-format-overlaps-commands.md) | wrong | plain | fixed |
| [forced-init-spares-named-hosts](forced-init-spares-named-hosts.md) | wrong | plain | fixed |
| [grown-dataset-cannot-drop-on-full-disk](grown-dataset-cannot-drop-on-full-disk.md) | wrong | plain | fixed |
| [handlers-row-lost-for-anothers-finished-block](handlers-row-lost-for-anothers-finished-block.md) | wrong | plain | fixed |
| [harmless-signal-leaves-append-unknown](harmless-signal-leaves-append-unknown.md) | wrong | plain | fixed |
| [idle-dataset-cursor-called-lost](idle-dataset-cursor-called-lost.md) | wrong | plain | fixed |
| [killed-creation-listed-but-not-found](killed-creation-listed-but-not-found.md) | wrong | plain | fixed |
| [killed-restore-settles-lost-row](killed-restore-settles-lost-row.md) | wrong | plain | fixed |
| [leaders-own-server-appends-after-deposal](leaders-own-server-appends-after-deposal.md) | wrong | plain | fixed |
| [loss-callback-starts-after-unlock](loss-callback-starts-after-unlock.md) | wrong | plain | fixed |
| [loss-notice-spent-by-pause](loss-notice-spent-by-pause.md) | wrong | plain | fixed |
| [lost-stripe-overlaps-run-command](lost-stripe-overlaps-run-command.md) | wrong | plain | fixed |
| [masked-values-stored-as-numbers](masked-values-stored-as-numbers.md) | wrong | plain | fixed |
| [metrics-miss-dead-stripe](metrics-miss-dead-stripe.md) | wrong | plain | fixed |
| [moved-guard-rows-land-late](moved-guard-rows-land-late.md) | wrong | plain | fixed |
| [neighbours-move-unfences-leader](neighbours-move-unfences-leader.md) | wrong | plain | fixed |
| [new-lifes-row-refused-as-revoked](new-lifes-row-refused-as-revoked.md) | wrong | plain | fixed |
| [next-snapshot-claims-lost-rows](next-snapshot-claims-lost-rows.md) | wrong | plain | fixed |
| [offer-in-doubt-settles-as-corrupt](offer-in-doubt-settles-as-corrupt.md) | wrong | plain | fixed |
| [older-tasks-lock-refused-by-bounded-wait](older-tasks-lock-refused-by-bounded-wait.md) | wrong | plain | fixed |
| [one-pause-leaves-submission-unknown](one-pause-leaves-submission-unknown.md) | wrong | plain | fixed |
| [open-calls-passing-errors-lasting](open-calls-passing-errors-lasting.md) | wrong | plain | fixed |
| [oversized-row-says-full](oversized-row-says-full.md) | wrong | plain | fixed |
| [plain-values-change-silently](plain-values-change-silently.md) | wrong | plain | fixed |
| [power-loss-in-restore-commits-draft](power-loss-in-restore-commits-draft.md) | wrong | plain | fixed |
| [race-refuses-for-a-waiter-that-left](race-refuses-for-a-waiter-that-left.md) | wrong | plain | fixed |
| [refused-write-all-lands](refused-write-all-lands.md) | wrong | plain | fixed |
| [reopened-table-doubles-async-rows](reopened-table-doubles-async-rows.md) | wrong | plain | fixed |
| [respawning-command-survives-revoke](respawning-command-survives-revoke.md) | wrong | plain | fixed |
| [restore-calls-kept-rows-lost](restore-calls-kept-rows-lost.md) | wrong | plain | fixed |
| [restore-leaves-command-running](restore-leaves-command-running.md) | wrong | plain | fixed |
| [revoke-on-copy-kills-command](revoke-on-copy-kills-command.md) | wrong | plain | fixed |
| [revoked-call-says-not-transient](revoked-call-says-not-transient.md) | wrong | plain | fixed |
| [revoked-truncate-reports-success](revoked-truncate-reports-success.md) | wrong | plain | fixed |
| [run-fails-after-server-pause](run-fails-after-server-pause.md) | wrong | plain | fixed |
| [second-revoke-misses-offered-row](second-revoke-misses-offered-row.md) | wrong | plain | fixed |
| [second-tie-drops-the-first](second-tie-drops-the-first.md) | wrong | plain | fixed |
| [server-pause-kills-nested-run](server-pause-kills-nested-run.md) | wrong | plain | fixed |
| [settle-after-restore-guesses](settle-after-restore-guesses.md) | wrong | plain | fixed |
| [settle-calls-restored-column-corrupt](settle-calls-restored-column-corrupt.md) | wrong | plain | fixed |
| [settle-names-another-row](settle-names-another-row.md) | wrong | plain | fixed |
| [silent-server-unfences-deposed-holder](silent-server-unfences-deposed-holder.md) | wrong | plain | fixed |
| [slow-disk-refuses-tries](slow-disk-refuses-tries.md) | wrong | plain | fixed |
| [stopped-run-overlaps](stopped-run-overlaps.md) | wrong | plain | fixed |
| [submit-unknown-after-server-pause](submit-unknown-after-server-pause.md) | wrong | plain | fixed |
| [submitted-row-ends-unknown](submitted-row-ends-unknown.md) | wrong | plain | fixed |
| [threaded-lock-leaves-child-tasks-unfenced](threaded-lock-leaves-child-tasks-unfenced.md) | wrong | plain | fixed |
| [timed-out-append-never-settles](timed-out-append-never-settles.md) | wrong | plain | fixed |
| [to-thread-append-lands-after-aio-unlock](to-thread-append-lands-after-aio-unlock.md) | wrong | plain | fixed |
| [token-lost-after-truncation](token-lost-after-truncation.md) | wrong | plain | fixed |
| [torn-release-stays-corrupt](torn-release-stays-corrupt.md) | wrong | plain | fixed |
| [try-lock-busy-before-hearing](try-lock-busy-before-hearing.md) | wrong | plain | fixed |
| [try-lock-refuses-everybody](try-lock-refuses-everybody.md) | wrong | plain | fixed |
| [uneven-disk-refuses-free-domain](uneven-disk-refuses-free-domain.md) | wrong | plain | fixed |
| [unlock-leaves-hole-in-tied-rows](unlock-leaves-hole-in-tied-rows.md) | wrong | plain | fixed |
| [unseen-handlers-threads-escape-fence](unseen-handlers-threads-escape-fence.md) | wrong | plain | fixed |
| [upgrade-loses-tokens](upgrade-loses-tokens.md) | wrong | plain | fixed |
| [awaited-locker-leaves-leader-unfenced](awaited-locker-leaves-leader-unfenced.md) | wrong | rare | fixed |
| [batch-overflows-decimal-column](batch-overflows-decimal-column.md) | wrong | rare | fixed |
| [check-misses-damaged-promises](check-misses-damaged-promises.md) | wrong | rare | fixed |
| [copy-fences-originals-host](copy-fences-originals-host.md) | wrong | rare | fixed |
| [cut-commit-unfences-other-holders](cut-commit-unfences-other-holders.md) | wrong | rare | fixed |
| [damaged-record-hides-row-from-readers](damaged-record-hides-row-from-readers.md) | wrong | rare | fixed |
| [damaged-verdict-looks-like-none](damaged-verdict-looks-like-none.md) | wrong | rare | fixed |
| [descriptor-shortage-spares-job](descriptor-shortage-spares-job.md) | wrong | rare | fixed |
| [direct-reexec-killed-for-old-life](direct-reexec-killed-for-old-life.md) | wrong | rare | fixed |
| [failed-stream-retry-stores-nothing](failed-stream-retry-stores-nothing.md) | wrong | rare | fixed |
| [inner-keeper-thaws-frozen-job](inner-keeper-thaws-frozen-job.md) | wrong | rare | fixed |
| [killed-keeper-overlaps-other-user](killed-keeper-overlaps-other-user.md) | wrong | rare | fixed |
| [killed-nested-runs-leave-job-running](killed-nested-runs-leave-job-running.md) | wrong | rare | fixed |
| [locale-hides-host-from-revoke](locale-hides-host-from-revoke.md) | wrong | rare | fixed |
| [login-shell-hides-job-from-revoker](su-hides-job-from-revoker.md) | wrong | rare | fixed |
| [needed-restore-leaves-command-running](needed-restore-leaves-command-running.md) | wrong | rare | fixed |
| [nested-job-outlives-lock](nested-job-outlives-lock.md) | wrong | rare | fixed |
| [nested-jobs-children-outlive-lock](nested-jobs-children-outlive-lock.md) | wrong | rare | fixed |
| [one-of-lock-all-frees-deposed-task](one-of-lock-all-frees-deposed-task.md) | wrong | rare | fixed |
| [outer-thaw-runs-inner-frozen-job](outer-thaw-runs-inner-frozen-job.md) | wrong | rare | fixed |
| [packed-structure-stores-pointers](packed-structure-stores-pointers.md) | wrong | rare | fixed |
| [peek-names-an-owner-that-has-not-written](peek-names-an-owner-that-has-not-written.md) | wrong | rare | fixed |
| [plain-domain-passes-for-empty-column](plain-domain-passes-for-empty-column.md) | wrong | rare | fixed |
| [probe-unfences-lost-blocks-work](probe-unfences-lost-blocks-work.md) | wrong | rare | fixed |
| [pty-login-outlives-killed-run](pty-login-outlives-killed-run.md) | wrong | rare | fixed |
| [reader-misses-paused-old-peer](reader-misses-paused-old-peer.md) | wrong | rare | fixed |
| [real-time-nested-run-drops-outer-job](real-time-nested-run-drops-outer-job.md) | wrong | rare | fixed |
| [relocatable-install-doubles-signals](relocatable-install-doubles-signals.md) | wrong | rare | fixed |
| [respawning-command-outruns-freeze](respawning-command-outruns-freeze.md) | wrong | rare | fixed |
| [restored-empty-domain-shows-deleted-bytes](restored-empty-domain-shows-deleted-bytes.md) | wrong | rare | fixed |
| [revoker-kills-orphaned-queued-work](revoker-kills-orphaned-queued-work.md) | wrong | rare | fixed |
| [run-outlives-lock-in-other-group](run-outlives-lock-in-other-group.md) | wrong | rare | fixed |
| [second-table-passes-dead-guard](second-table-passes-dead-guard.md) | wrong | rare | fixed |
| [short-pause-kills-long-lease-leader](short-pause-kills-long-lease-leader.md) | wrong | rare | fixed |
| [stopped-async-append-still-lands](stopped-async-append-still-lands.md) | wrong | rare | fixed |
| [su-hides-job-from-revoker](su-hides-job-from-revoker.md) | wrong | rare | fixed |
| [su-option-with-a-p-hides-job](su-option-with-a-p-hides-job.md) | wrong | rare | fixed |
| [submit-refused-for-others-full-queue](submit-refused-for-others-full-queue.md) | wrong | rare | fixed |
| [thread-exit-handler-escapes-dead-guard](thread-exit-handler-escapes-dead-guard.md) | wrong | rare | fixed |
| [timed-out-dataset-is-created](timed-out-dataset-is-created.md) | wrong | rare | fixed |
| [untied-append-lands-after-aio-unlock](untied-append-lands-after-aio-unlock.md) | wrong | rare | fixed |
| [upgrade-leaves-job-running](upgrade-leaves-job-running.md) | wrong | rare | fixed |
| [caught-up-reader-told-of-loss](caught-up-reader-told-of-loss.md) | wrong | plain | fixed |
| [check-passes-refused-file](check-passes-refused-file.md) | wrong | rare | fixed |
| [close-leaves-served-column-dirty](close-leaves-served-column-dirty.md) | wrong | rare | fixed |
| [crash-loop-lowers-counter](crash-loop-lowers-counter.md) | wrong | rare | fixed |
| [dataset-reader-at-gap-skips-rows](dataset-reader-at-gap-skips-rows.md) | wrong | rare | partly fixed |
| [dataset-reader-skips-lost-append](dataset-reader-skips-lost-append.md) | wrong | rare | partly fixed |
| [drifting-stream-stores-garbage](drifting-stream-stores-garbage.md) | wrong | plain | fixed |
| [fence-is-taken-too-late](fence-is-taken-too-late.md) | wrong | plain | fixed |
| [freeze-misses-work-of-another-user](freeze-misses-work-of-another-user.md) | wrong | rare | partly fixed |
| [front-kills-strangers-orphan](front-kills-strangers-orphan.md) | wrong | rare | fixed |
| [garbage-verdict-doubles-row](garbage-verdict-doubles-row.md) | wrong | rare | partly fixed |
| [helper-thread-escapes-fence](helper-thread-escapes-fence.md) | wrong | plain | fixed |
| [independent-call-drops-write-order](independent-call-drops-write-order.md) | wrong | rare | fixed |
| [large-integer-is-rounded](large-integer-is-rounded.md) | wrong | plain | fixed |
| [late-joiner-wipes-dead-keepers-record](late-joiner-wipes-dead-keepers-record.md) | wrong | rare | fixed |
| [namesake-machine-overrides-doubt](namesake-machine-overrides-doubt.md) | wrong | rare | fixed |
| [peer-inside-job-dies-without-doubt](peer-inside-job-dies-without-doubt.md) | wrong | rare | fixed |
| [refused-write-leaves-half-a-change-clean](refused-write-leaves-half-a-change-clean.md) | wrong | rare | fixed |
| [released-guard-does-not-fence](released-guard-does-not-fence.md) | wrong | plain | fixed |
| [revocations-fall-at-upgrade](revocations-fall-at-upgrade.md) | wrong | rare | fixed |
| [values-not-as-given](values-not-as-given.md) | wrong | plain | fixed |
| [acl-mask-admits-group](acl-mask-admits-group.md) | security | plain | fixed |
| [busy-log-keeps-deleted-rows](busy-log-keeps-deleted-rows.md) | security | plain | fixed |
| [copied-mirror-keeps-deleted-rows](copied-mirror-keeps-deleted-rows.md) | security | plain | fixed |
| [forced-format-keeps-old-rows](forced-format-keeps-old-rows.md) | security | plain | fixed |
| [refused-append-keeps-dropped-rows](refused-append-keeps-dropped-rows.md) | security | plain | fixed |
| [rm-leaves-killed-writers-bytes](rm-leaves-killed-writers-bytes.md) | security | plain | fixed |
| [truncation-leaves-dropped-bytes](truncation-leaves-dropped-bytes.md) | security | plain | fixed |
| [busy-reader-shuts-out-operators](busy-reader-shuts-out-operators.md) | security | rare | fixed |
| [direct-seat-names-any-process](direct-seat-names-any-process.md) | security | rare | fixed |
| [idle-readers-use-up-descriptors](idle-readers-use-up-descriptors.md) | security | rare | fixed |
| [init-adopts-other-users-file](init-adopts-other-users-file.md) | security | rare | fixed |
| [ls-prints-stored-escapes](ls-prints-stored-escapes.md) | security | rare | fixed |
| [mirror-dials-other-user](mirror-dials-other-user.md) | security | rare | fixed |
| [mirror-fill-follows-link](mirror-fill-follows-link.md) | security | rare | fixed |
| [mirror-message-crashes-server](mirror-message-crashes-server.md) | security | rare | fixed |
| [read-lock-blocks-first-start](read-lock-blocks-first-start.md) | security | rare | fixed |
| [read-lock-blocks-joins-and-restore](read-lock-blocks-joins-and-restore.md) | security | rare | fixed |
| [read-lock-blocks-reclaim](read-lock-blocks-reclaim.md) | security | rare | fixed |
| [read-lock-blocks-restore](read-lock-blocks-restore.md) | security | rare | partly fixed |
| [read-lock-blocks-server-start](read-lock-blocks-server-start.md) | security | rare | fixed |
| [read-only-user-voids-writes](read-only-user-voids-writes.md) | security | rare | fixed |
| [restore-follows-taken-rows-link](restore-follows-taken-rows-link.md) | security | rare | fixed |
| [seat-entry-kills-bystanders](seat-entry-kills-bystanders.md) | security | rare | fixed |
| [seat-names-another-regions-job](seat-names-another-regions-job.md) | security | rare | fixed |
| [stray-note-blocks-restore](stray-note-blocks-restore.md) | security | rare | fixed |
| [abandoned-revoke-strands-domain](abandoned-revoke-strands-domain.md) | late | plain | fixed |
| [append-passed-more-than-n-times](append-passed-more-than-n-times.md) | late | plain | partly fixed |
| [blank-verdicts-start-settling-storm](blank-verdicts-start-settling-storm.md) | late | plain | fixed |
| [busy-cores-reclaim-late](busy-cores-reclaim-late.md) | late | plain | fixed |
| [cancelled-waiter-costs-peers-locks](cancelled-waiter-costs-peers-locks.md) | late | plain | fixed |
| [close-revokes-held-guard](close-revokes-held-guard.md) | late | plain | fixed |
| [confined-survivor-never-revokes](confined-survivor-never-revokes.md) | late | plain | partly fixed |
| [cron-job-never-frees-dead-holder](cron-job-never-frees-dead-holder.md) | late | plain | fixed |
| [dead-holder-waits-for-stripe](dead-holder-waits-for-stripe.md) | late | plain | partly fixed |
| [direct-container-restart-locked-out](direct-container-restart-locked-out.md) | late | plain | partly fixed |
| [direct-debugged-holder-keeps-lock](direct-debugged-holder-keeps-lock.md) | late | plain | fixed |
| [direct-large-crash-fences-host](direct-large-crash-fences-host.md) | late | plain | fixed |
| [direct-migrator-killed-within-lease](direct-migrator-killed-within-lease.md) | late | plain | fixed |
| [direct-paused-repairer-holds-domain](direct-paused-repairer-holds-domain.md) | late | plain | partly fixed |
| [direct-writers-starve-heartbeat](direct-writers-starve-heartbeat.md) | late | plain | fixed |
| [frozen-state-disk-revokes-peers](frozen-state-disk-revokes-peers.md) | late | plain | fixed |
| [growth-sync-stalls-catalogue](growth-sync-stalls-catalogue.md) | late | plain | fixed |
| [healthy-peer-revoked](healthy-peer-revoked.md) | late | plain | fixed |
| [joint-row-deadlocks-other-order](joint-row-deadlocks-other-order.md) | late | plain | fixed |
| [killed-standby-never-swept](killed-standby-never-swept.md) | late | plain | fixed |
| [large-cluster-stalls-after-deaths](large-cluster-stalls-after-deaths.md) | late | plain | partly fixed |
| [late-thaw-revokes-commands-peer](late-thaw-revokes-commands-peer.md) | late | plain | fixed |
| [local-reader-keeps-cut-off-leader](local-reader-keeps-cut-off-leader.md) | late | plain | fixed |
| [lone-survivor-reclaims-late](lone-survivor-reclaims-late.md) | late | plain | partly fixed |
| [long-write-revoked-by-short-pause](long-write-revoked-by-short-pause.md) | late | plain | fixed |
| [loss-notice-misses-stripe](loss-notice-misses-stripe.md) | late | plain | fixed |
| [lost-replies-stall-stripe](lost-replies-stall-stripe.md) | late | plain | fixed |
| [one-crash-slows-every-short-program](one-crash-slows-every-short-program.md) | late | plain | fixed |
| [one-try-on-lost-stripe-costs-other-locks](one-try-on-lost-stripe-costs-other-locks.md) | late | plain | fixed |
| [pause-within-lease-costs-the-lock](pause-within-lease-costs-the-lock.md) | late | plain | fixed |
| [pause-within-lease-revokes](pause-within-lease-revokes.md) | late | plain | fixed |
| [paused-neighbour-hides-crash](paused-neighbour-hides-crash.md) | late | plain | fixed |
| [paused-sweeper-blocks-free-domain](paused-sweeper-blocks-free-domain.md) | late | plain | fixed |
| [paused-sweeper-reclaims-late](paused-sweeper-reclaims-late.md) | late | plain | partly fixed |
| [paused-waiter-blocks-torn-reclaim](paused-waiter-blocks-torn-reclaim.md) | late | plain | partly fixed |
| [peek-waits-for-other-stripe](peek-waits-for-other-stripe.md) | late | plain | fixed |
| [reclaim-late-after-mass-death](reclaim-late-after-mass-death.md) | late | plain | fixed |
| [reclaim-late-after-one-death](reclaim-late-after-one-death.md) | late | plain | partly fixed |
| [refused-append-all-ends-lone-writers-life](refused-append-all-ends-lone-writers-life.md) | late | plain | fixed |
| [repair-lives-run-out](repair-lives-run-out.md) | late | plain | fixed |
| [run-kills-its-fence-command](run-kills-its-fence-command.md) | late | plain | fixed |
| [run-n-leaves-dead-neighbours-lock](run-n-leaves-dead-neighbours-lock.md) | late | plain | fixed |
| [run-n-waits-three-seconds-for-stranger](run-n-waits-three-seconds-for-stranger.md) | late | plain | fixed |
| [search-for-job-silences-neighbour](search-for-job-silences-neighbour.md) | late | plain | fixed |
| [search-passes-waiter-17-times](search-passes-waiter-17-times.md) | late | plain | fixed |
| [short-lived-programs-never-free-silent-holder](short-lived-programs-never-free-silent-holder.md) | late | plain | fixed |
| [signal-in-server-pause-costs-locks](signal-in-server-pause-costs-locks.md) | late | plain | fixed |
| [slow-name-blocks-other-mirrors](slow-name-blocks-other-mirrors.md) | late | plain | fixed |
| [staggered-restart-revokes-holders](staggered-restart-revokes-holders.md) | late | plain | fixed |
| [stateless-tries-never-free-silent-holder](stateless-tries-never-free-silent-holder.md) | late | plain | fixed |
| [stopped-job-keeps-lock](stopped-job-keeps-lock.md) | late | plain | fixed |
| [timed-out-appends-starve-submission](timed-out-appends-starve-submission.md) | late | plain | fixed |
| [timed-out-reads-cost-the-locks](timed-out-reads-cost-the-locks.md) | late | plain | fixed |
| [two-deaths-strand-a-grant](two-deaths-strand-a-grant.md) | late | plain | fixed |
| [unlock-after-tied-commit-ends-life](unlock-after-tied-commit-ends-life.md) | late | plain | fixed |
| [unrung-revocation-reclaims-late](unrung-revocation-reclaims-late.md) | late | plain | fixed |
| [close-revokes-holder-after-outage](close-revokes-holder-after-outage.md) | late | rare | fixed |
| confined-survivor-waits-for-busy-processor | late | rare | open; found by a model that fixed the host's bugs |
| [confined-survivor-waits-for-paused-holder](confined-survivor-waits-for-paused-holder.md) | late | rare | partly fixed |
| [cut-off-candidate-deposes-leader](cut-off-candidate-deposes-leader.md) | late | rare | fixed |
| [dead-growers-sync-outruns-deadline](dead-growers-sync-outruns-deadline.md) | late | rare | fixed |
| direct-container-restart-on-a-new-mount-locked-out | late | rare | open; found by tester |
| [direct-exec-keeps-lock](direct-exec-keeps-lock.md) | late | rare | fixed |
| [direct-fence-needs-stderr](direct-fence-needs-stderr.md) | late | rare | fixed |
| [direct-no-fence-after-main-thread-ends](direct-no-fence-after-main-thread-ends.md) | late | rare | fixed |
| [failed-fence-revokes-leader](failed-fence-revokes-leader.md) | late | rare | fixed |
| [hangup-kills-frozen-nohup-job](hangup-kills-frozen-nohup-job.md) | late | rare | fixed |
| [joiners-restart-job-search](joiners-restart-job-search.md) | late | rare | fixed |
| [live-peers-without-proc-taken-for-exited](live-peers-without-proc-taken-for-exited.md) | late | rare | fixed |
| real-time-thread-delays-unprivileged-takeover | late | rare | open; found by a model that tried the documented limits |
| [real-time-thread-stalls-revoker](real-time-thread-stalls-revoker.md) | late | rare | partly fixed |
| [repairer-with-no-life-left-holds-domain](repairer-with-no-life-left-holds-domain.md) | late | rare | partly fixed |
| [reused-time-namespace-revokes-holder](reused-time-namespace-revokes-holder.md) | late | rare | fixed |
| [short-pause-after-outage-revokes-holder](short-pause-after-outage-revokes-holder.md) | late | rare | fixed |
| [slow-spell-delays-loss-notice](slow-spell-delays-loss-notice.md) | late | rare | fixed |
| [half-the-news-strands-a-grant](half-the-news-strands-a-grant.md) | late | rare | fixed |
| [aio-guard-fails-other-tasks](aio-guard-fails-other-tasks.md) | stuck | plain | fixed |
| [append-deadlocks-behind-joint-row](append-deadlocks-behind-joint-row.md) | stuck | plain | fixed |
| [append-in-a-tasks-batch-outwaits-silent-server](append-in-a-tasks-batch-outwaits-silent-server.md) | stuck | plain | fixed |
| [append-outwaits-silent-server](append-outwaits-silent-server.md) | stuck | plain | fixed |
| [async-waiters-use-up-descriptors](async-waiters-use-up-descriptors.md) | stuck | plain | fixed |
| [backup-blocks-its-own-obstacle](backup-blocks-its-own-obstacle.md) | stuck | plain | fixed |
| [backup-forgets-hosts](backup-forgets-hosts.md) | stuck | plain | fixed |
| [backup-ignores-deadline](backup-ignores-deadline.md) | stuck | plain | fixed |
| [backup-under-run-is-refused](backup-under-run-is-refused.md) | stuck | plain | fixed |
| [batch-window-starves-distant-reader](batch-window-starves-distant-reader.md) | stuck | plain | fixed |
| [blocked-log-stalls-mirror](blocked-log-stalls-mirror.md) | stuck | plain | fixed |
| [busy-dataset-starves-distant-reader](busy-dataset-starves-distant-reader.md) | stuck | plain | fixed |
| [cancel-in-unlock-aborts](cancel-in-unlock-aborts.md) | stuck | plain | fixed |
| [cancelled-append-wedges-column](cancelled-append-wedges-column.md) | stuck | plain | fixed |
| [cancelled-block-keeps-lock](cancelled-block-keeps-lock.md) | stuck | plain | fixed |
| [cancelled-row-strands-the-next](cancelled-row-strands-the-next.md) | stuck | plain | fixed |
| [clean-restart-refuses-region](clean-restart-refuses-region.md) | stuck | plain | fixed |
| [cluster-retires-old-mirror](cluster-retires-old-mirror.md) | stuck | plain | fixed |
| [compactor-cannot-finish-dead-leaders-work](compactor-cannot-finish-dead-leaders-work.md) | stuck | plain | fixed |
| [compactor-leaves-events-full](compactor-leaves-events-full.md) | stuck | plain | fixed |
| [compactor-stuck-after-operators-truncate](compactor-stuck-after-operators-truncate.md) | stuck | plain | fixed |
| [connection-fenced-for-good-by-flow-control](connection-fenced-for-good-by-flow-control.md) | stuck | plain | open |
| [crash-blocks-peeks-under-next-holder](crash-blocks-peeks-under-next-holder.md) | stuck | plain | fixed |
| [crashed-transaction-blocks-backup](crashed-transaction-blocks-backup.md) | stuck | plain | fixed |
| [cut-commit-stops-other-stripes](cut-commit-stops-other-stripes.md) | stuck | plain | fixed |
| [cut-file-crashes-peers](cut-file-crashes-peers.md) | stuck | plain | fixed |
| [cut-off-call-keeps-healthy-lock](cut-off-call-keeps-healthy-lock.md) | stuck | plain | fixed |
| [cut-off-neighbours-keep-lock](cut-off-neighbours-keep-lock.md) | stuck | plain | fixed |
| [cut-off-unlock-keeps-domain](cut-off-unlock-keeps-domain.md) | stuck | plain | fixed |
| [daemon-thread-crashes-exit](daemon-thread-crashes-exit.md) | stuck | plain | fixed |
| [dead-stripe-shuts-out-newcomers](dead-stripe-shuts-out-newcomers.md) | stuck | plain | fixed |
| [dead-stripe-stops-others](dead-stripe-stops-others.md) | stuck | plain | fixed |
| [deadlines-ignored-by-begun-calls](deadlines-ignored-by-begun-calls.md) | stuck | plain | fixed |
| [deleted-name-waits-for-stranger](deleted-name-waits-for-stranger.md) | stuck | plain | fixed |
| [deleted-regions-mark-blocks-init](deleted-regions-mark-blocks-init.md) | stuck | plain | fixed |
| [descriptor-shortage-kills-table](descriptor-shortage-kills-table.md) | stuck | plain | fixed |
| [descriptor-shortage-strands-submitted-row](descriptor-shortage-strands-submitted-row.md) | stuck | plain | fixed |
| [direct-close-waits-for-other-region](direct-close-waits-for-other-region.md) | stuck | plain | fixed |
| [dirty-domain-needs-stripe-zero](dirty-domain-needs-stripe-zero.md) | stuck | plain | fixed |
| [empty-peek-freezes-interpreter](empty-peek-freezes-interpreter.md) | stuck | plain | fixed |
| [exit-stack-holder-waits-for-own-lock](exit-stack-holder-waits-for-own-lock.md) | stuck | plain | fixed |
| [failed-disk-strands-readers](failed-disk-strands-readers.md) | stuck | plain | open |
| [failed-mirror-start-spoils-file](failed-mirror-start-spoils-file.md) | stuck | plain | fixed |
| [failed-restore-closes-healthy-stripe](failed-restore-closes-healthy-stripe.md) | stuck | plain | fixed |
| [failed-state-disk-kills-peers](failed-state-disk-kills-peers.md) | stuck | plain | fixed |
| [failed-stripe-stops-the-others](failed-stripe-stops-the-others.md) | stuck | plain | fixed |
| [filter-kills-peer-on-busy-core](filter-kills-peer-on-busy-core.md) | stuck | plain | fixed |
| [flush-waits-for-own-lock](flush-waits-for-own-lock.md) | stuck | plain | fixed |
| [followers-checkpoint-ends-lone-writers-life](followers-checkpoint-ends-lone-writers-life.md) | stuck | plain | open |
| [full-btrfs-kills-idle-peers](full-btrfs-kills-idle-peers.md) | stuck | plain | fixed |
| [full-column-keeps-lock](full-column-keeps-lock.md) | stuck | plain | fixed |
| [full-disk-blocks-drop](full-disk-blocks-drop.md) | stuck | plain | fixed |
| [full-disk-blocks-transaction-truncate](full-disk-blocks-transaction-truncate.md) | stuck | plain | fixed |
| [full-disk-ends-serving-leader](full-disk-ends-serving-leader.md) | stuck | plain | fixed |
| [full-disk-grow-never-ends](full-disk-grow-never-ends.md) | stuck | plain | fixed |
| [full-disk-kills-table-for-good](full-disk-kills-table-for-good.md) | stuck | plain | fixed |
| [full-disk-transaction-blocks-domain](full-disk-transaction-blocks-domain.md) | stuck | plain | fixed |
| [full-server-counts-kill-every-life](full-server-counts-kill-every-life.md) | stuck | plain | fixed |
| [full-server-grow-never-ends](full-server-grow-never-ends.md) | stuck | plain | fixed |
| [full-server-submit-kills-every-life](full-server-submit-kills-every-life.md) | stuck | plain | fixed |
| [full-tmpfs-blocks-reads](full-tmpfs-blocks-reads.md) | stuck | plain | fixed |
| [full-tmpfs-revokes-survivors](full-tmpfs-revokes-survivors.md) | stuck | plain | fixed |
| [gather-waits-for-own-lock](gather-waits-for-own-lock.md) | stuck | plain | fixed |
| [gathered-submissions-wait-for-own-lock](gathered-submissions-wait-for-own-lock.md) | stuck | plain | fixed |
| [grow-refuses-free-space-behind](grow-refuses-free-space-behind.md) | stuck | plain | fixed |
| [guards-repair-ignores-stop-and-deadline](guards-repair-ignores-stop-and-deadline.md) | stuck | plain | fixed |
| [hand-over-needs-stripe-zero](hand-over-needs-stripe-zero.md) | stuck | plain | fixed |
| [idle-start-at-old-place-bars-move-back](idle-start-at-old-place-bars-move-back.md) | stuck | plain | fixed |
| [idle-stripe-elects-for-ever](idle-stripe-elects-for-ever.md) | stuck | plain | fixed |
| [joint-rows-deadlock-two-peers](joint-rows-deadlock-two-peers.md) | stuck | plain | fixed |
| [killed-peeker-dirties-domain](killed-peeker-dirties-domain.md) | stuck | plain | partly fixed |
| [large-submit-starves](large-submit-starves.md) | stuck | plain | fixed |
| [large-write-on-full-server-ends-life](large-write-on-full-server-ends-life.md) | stuck | plain | fixed |
| [leader-blocks-every-backup](leader-blocks-every-backup.md) | stuck | plain | fixed |
| [lock-forgets-deadline-after-repair](lock-forgets-deadline-after-repair.md) | stuck | plain | fixed |
| [locked-reads-outwait-silent-server](locked-reads-outwait-silent-server.md) | stuck | plain | fixed |
| [long-write-in-outage-ends-life](long-write-in-outage-ends-life.md) | stuck | plain | fixed |
| [loss-callbacks-unlock-crashes-owner](loss-callbacks-unlock-crashes-owner.md) | stuck | plain | fixed |
| [memory-shortage-keeps-lock](memory-shortage-keeps-lock.md) | stuck | plain | fixed |
| [migrated-column-cannot-grow](migrated-column-cannot-grow.md) | stuck | plain | fixed |
| [nested-block-hides-awaited-tasks-deadlock](nested-block-hides-awaited-tasks-deadlock.md) | stuck | plain | fixed |
| [new-container-misses-its-mark](new-container-misses-its-mark.md) | stuck | plain | fixed |
| [old-client-closes-restored-stripe](old-client-closes-restored-stripe.md) | stuck | plain | fixed |
| [old-crash-ties-column-to-every-stripe](old-crash-ties-column-to-every-stripe.md) | stuck | plain | fixed |
| [old-machine-ousts-moved-mirror](old-machine-ousts-moved-mirror.md) | stuck | plain | fixed |
| [one-loss-fails-a-pools-flushes-for-good](one-loss-fails-a-pools-flushes-for-good.md) | stuck | plain | fixed |
| [overwrites-make-other-stripe-refuse-rows](overwrites-make-other-stripe-refuse-rows.md) | stuck | plain | fixed |
| [paused-waiter-blocks-all-creations](paused-waiter-blocks-all-creations.md) | stuck | plain | fixed |
| [pool-worker-flush-fails-for-ever](pool-worker-flush-fails-for-ever.md) | stuck | plain | fixed |
| [race-of-submitters-hangs-holder](race-of-submitters-hangs-holder.md) | stuck | plain | partly fixed |
| [reader-sigbus-on-full-tmpfs](reader-sigbus-on-full-tmpfs.md) | stuck | plain | fixed |
| [reads-after-restore-fill-tmpfs](reads-after-restore-fill-tmpfs.md) | stuck | plain | fixed |
| [reelected-leader-can-never-append](reelected-leader-can-never-append.md) | stuck | plain | fixed |
| [refused-append-fills-mapped-disk](refused-append-fills-mapped-disk.md) | stuck | plain | fixed |
| [refused-append-poisons-every-flush](refused-append-poisons-every-flush.md) | stuck | plain | fixed |
| [refused-append-wedges-small-dataset](refused-append-wedges-small-dataset.md) | stuck | plain | fixed |
| [refused-run-waits-for-ever](refused-run-waits-for-ever.md) | stuck | plain | fixed |
| [refused-submit-many-fills-disk](refused-submit-many-fills-disk.md) | stuck | plain | open |
| [refused-upgrade-locks-out-release](refused-upgrade-locks-out-release.md) | stuck | plain | fixed |
| [refused-write-ends-served-life](refused-write-ends-served-life.md) | stuck | plain | partly fixed |
| [replaced-mirror-forgets-file-mode](replaced-mirror-forgets-file-mode.md) | stuck | plain | fixed |
| [restarted-mirror-overflows-buffer](restarted-mirror-overflows-buffer.md) | stuck | plain | fixed |
| [restore-fills-the-disk](restore-fills-the-disk.md) | stuck | plain | fixed |
| [restore-turns-grown-column-plain](restore-turns-grown-column-plain.md) | stuck | plain | fixed |
| [restored-mirror-refuses-next-client](restored-mirror-refuses-next-client.md) | stuck | plain | fixed |
| [restores-use-up-seats](restores-use-up-seats.md) | stuck | plain | fixed |
| [returning-follower-fills-memory](returning-follower-fills-memory.md) | stuck | plain | fixed |
| [revoked-lock-all-outwaits-cut](revoked-lock-all-outwaits-cut.md) | stuck | plain | fixed |
| [revoked-peer-hangs-after-move](revoked-peer-hangs-after-move.md) | stuck | plain | fixed |
| [run-ignores-signals-while-releasing](run-ignores-signals-while-releasing.md) | stuck | plain | fixed |
| [run-never-exits-under-kill-loop](run-never-exits-under-kill-loop.md) | stuck | plain | fixed |
| [run-swallows-term-sent-by-program-path](run-swallows-term-sent-by-program-path.md) | stuck | plain | fixed |
| [scan-hangs-without-server](scan-hangs-without-server.md) | stuck | plain | fixed |
| [second-return-to-backup-refused](second-return-to-backup-refused.md) | stuck | plain | fixed |
| [settle-keeps-lock](settle-keeps-lock.md) | stuck | plain | fixed |
| [settle-refused-after-revoked-append](settle-refused-after-revoked-append.md) | stuck | plain | fixed |
| [slow-disk-hides-dead-holder](slow-disk-hides-dead-holder.md) | stuck | plain | fixed |
| [slow-disk-shuts-out-joiners](slow-disk-shuts-out-joiners.md) | stuck | plain | fixed |
| [slow-scan-blocks-restore](slow-scan-blocks-restore.md) | stuck | plain | fixed |
| [slow-stripe-hangs-tied-unlock](slow-stripe-hangs-tied-unlock.md) | stuck | plain | fixed |
| [slow-stripe-keeps-timed-out-lock](slow-stripe-keeps-timed-out-lock.md) | stuck | plain | fixed |
| [smallest-mirror-stays-full-for-good](smallest-mirror-stays-full-for-good.md) | stuck | plain | fixed |
| [stop-misses-asyncio-waits](stop-misses-asyncio-waits.md) | stuck | plain | fixed |
| [stop-swallows-task-cancel](stop-swallows-task-cancel.md) | stuck | plain | fixed |
| [stopped-take-reports-success](stopped-take-reports-success.md) | stuck | plain | fixed |
| [stripes-overfill-shared-disk](stripes-overfill-shared-disk.md) | stuck | plain | fixed |
| [submit-waits-for-catalogue](submit-waits-for-catalogue.md) | stuck | plain | fixed |
| [submit-waits-for-own-lock](submit-waits-for-own-lock.md) | stuck | plain | fixed |
| [task-group-still-waits-for-own-lock](task-group-still-waits-for-own-lock.md) | stuck | plain | fixed |
| [task-waits-for-own-lock](task-waits-for-own-lock.md) | stuck | plain | fixed |
| [thaw-leaves-script-stopped](thaw-leaves-script-stopped.md) | stuck | plain | fixed |
| [thaw-leaves-su-stopped](thaw-leaves-su-stopped.md) | stuck | plain | fixed |
| [tied-joint-row-outlives-revocation](tied-joint-row-outlives-revocation.md) | stuck | plain | fixed |
| [tied-rows-behind-queued-row-outlive-life](tied-rows-behind-queued-row-outlive-life.md) | stuck | plain | fixed |
| [tied-unlock-in-outage-ends-life](tied-unlock-in-outage-ends-life.md) | stuck | plain | fixed |
| [timed-out-creation-keeps-catalogue](timed-out-creation-keeps-catalogue.md) | stuck | plain | fixed |
| [timer-delays-termination-handler](timer-delays-termination-handler.md) | stuck | plain | fixed |
| [truncations-hang-distant-reader](truncations-hang-distant-reader.md) | stuck | plain | fixed |
| [truncations-starve-read-all](truncations-starve-read-all.md) | stuck | plain | fixed |
| [two-moves-strand-running-peers](two-moves-strand-running-peers.md) | stuck | plain | fixed |
| [uneven-disks-hang-mirrors](uneven-disks-hang-mirrors.md) | stuck | plain | fixed |
| [unfilled-old-machine-ousts-moved-mirror](unfilled-old-machine-ousts-moved-mirror.md) | stuck | plain | partly fixed |
| [unlock-hangs-behind-tied-append-all](unlock-hangs-behind-tied-append-all.md) | stuck | plain | fixed |
| [unlock-on-dead-stripe-stops-others](unlock-on-dead-stripe-stops-others.md) | stuck | plain | fixed |
| [upgrade-refuses-torn-ledger](upgrade-refuses-torn-ledger.md) | stuck | plain | fixed |
| [uvloop-refuses-a-fresh-winners-rows](uvloop-refuses-a-fresh-winners-rows.md) | stuck | plain | fixed |
| [append-all-waits-for-own-guard](append-all-waits-for-own-guard.md) | stuck | rare | fixed |
| [backup-needs-hard-links](backup-needs-hard-links.md) | stuck | rare | fixed |
| [bad-sector-blocks-start-and-restore](bad-sector-blocks-start-and-restore.md) | stuck | rare | fixed |
| [cut-file-crashes-limited-program](cut-file-crashes-limited-program.md) | stuck | rare | fixed |
| [cut-file-crashes-program-with-little-address-space](cut-file-crashes-program-with-little-address-space.md) | stuck | rare | fixed |
| [cut-off-waiter-keeps-grant](cut-off-waiter-keeps-grant.md) | stuck | rare | fixed |
| [cut-short-writes-corrupt-slot](cut-short-writes-corrupt-slot.md) | stuck | rare | fixed |
| [damaged-domain-blocks-backup](damaged-domain-blocks-backup.md) | stuck | rare | fixed |
| [damaged-name-blocks-every-backup](damaged-name-blocks-every-backup.md) | stuck | rare | partly fixed |
| [damaged-record-strands-offer](damaged-record-strands-offer.md) | stuck | rare | fixed |
| [damaged-seat-closes-region](damaged-seat-closes-region.md) | stuck | rare | fixed |
| [direct-admits-twin-containers](direct-admits-twin-containers.md) | stuck | rare | fixed |
| [direct-container-killed-joining-loses-seat](direct-container-killed-joining-loses-seat.md) | stuck | rare | fixed |
| [domains-won-in-turn-leave-task-fenced](domains-won-in-turn-leave-task-fenced.md) | stuck | rare | fixed |
| [emptied-aio-guard-fences-after-block](emptied-aio-guard-fences-after-block.md) | stuck | rare | fixed |
| [exit-from-handler-keeps-locks](exit-from-handler-keeps-locks.md) | stuck | rare | fixed |
| [failed-first-start-ends-joining-peer](failed-first-start-ends-joining-peer.md) | stuck | rare | fixed |
| [failed-forced-init-closes-served-region](failed-forced-init-closes-served-region.md) | stuck | rare | fixed |
| [flipped-label-bit-keeps-mirror-down](flipped-label-bit-keeps-mirror-down.md) | stuck | rare | fixed |
| [forgotten-hole-refuses-sound-file](forgotten-hole-refuses-sound-file.md) | stuck | rare | fixed |
| [format-under-run-kills-itself](format-under-run-kills-itself.md) | stuck | rare | fixed |
| [frozen-state-folder-blocks-joins](frozen-state-folder-blocks-joins.md) | stuck | rare | open |
| [full-btrfs-ends-table](full-btrfs-ends-table.md) | stuck | rare | fixed |
| [full-follower-of-two-stripes-never-refilled](full-follower-of-two-stripes-never-refilled.md) | stuck | rare | fixed |
| [full-logs-deadlock-after-restart](full-logs-deadlock-after-restart.md) | stuck | rare | fixed |
| [full-stderr-keeps-killed-jobs-lock](full-stderr-keeps-killed-jobs-lock.md) | stuck | rare | fixed |
| [host-thread-cannot-wait](host-thread-cannot-wait.md) | stuck | rare | fixed |
| [job-search-reads-strangers-environment](job-search-reads-strangers-environment.md) | stuck | rare | fixed |
| [large-sectors-make-mirrors-damaged](large-sectors-make-mirrors-damaged.md) | stuck | rare | fixed |
| [last-thread-never-ends-process](last-thread-never-ends-process.md) | stuck | rare | fixed |
| [leading-mirror-never-finds-its-damage](leading-mirror-never-finds-its-damage.md) | stuck | rare | fixed |
| [lone-bom-stops-every-compactor](lone-bom-stops-every-compactor.md) | stuck | rare | fixed |
| [mirrors-on-one-path-outrank-each-other](mirrors-on-one-path-outrank-each-other.md) | stuck | rare | fixed |
| [misplaced-mirror-stops-stripe](misplaced-mirror-stops-stripe.md) | stuck | rare | fixed |
| [moved-file-misses-its-mark-after-power-loss](moved-file-misses-its-mark-after-power-loss.md) | stuck | rare | fixed |
| [newcomer-keeps-stripes-refusal](newcomer-keeps-stripes-refusal.md) | stuck | rare | fixed |
| [old-restore-closes-upgraded-region](old-restore-closes-upgraded-region.md) | stuck | rare | fixed |
| [paused-appender-blocks-backup](paused-appender-blocks-backup.md) | stuck | rare | fixed |
| [paused-joiner-ruins-new-device](paused-joiner-ruins-new-device.md) | stuck | rare | fixed |
| [peers-of-one-job-stop-each-other](peers-of-one-job-stop-each-other.md) | stuck | rare | fixed |
| [raft-assertion-aborts-mirror](raft-assertion-aborts-mirror.md) | stuck | rare | fixed |
| [reelected-by-blocking-lock-stays-fenced](reelected-by-blocking-lock-stays-fenced.md) | stuck | rare | fixed |
| [reelected-task-waits-for-own-lock](reelected-task-waits-for-own-lock.md) | stuck | rare | fixed |
| [refused-append-all-fills-disk](refused-append-all-fills-disk.md) | stuck | rare | fixed |
| [refused-restore-closes-older-region](refused-restore-closes-older-region.md) | stuck | rare | fixed |
| [restore-after-killed-one-is-refused](restore-after-killed-one-is-refused.md) | stuck | rare | fixed |
| [restore-refuses-flipped-header](restore-refuses-flipped-header.md) | stuck | rare | fixed |
| [restore-under-run-kills-itself](restore-under-run-kills-itself.md) | stuck | rare | fixed |
| [revoked-peers-keep-newcomers-out](revoked-peers-keep-newcomers-out.md) | stuck | rare | fixed |
| [run-misses-hidden-processes](run-misses-hidden-processes.md) | stuck | rare | fixed |
| [script-misses-exit-at-thaw](script-misses-exit-at-thaw.md) | stuck | rare | open |
| [seatless-leaders-tied-call-waits](seatless-leaders-tied-call-waits.md) | stuck | rare | fixed |
| [signal-handler-in-growth-keeps-catalogue](signal-handler-in-growth-keeps-catalogue.md) | stuck | rare | fixed |
| [stripe-servers-race-over-damaged-file](stripe-servers-race-over-damaged-file.md) | stuck | rare | fixed |
| [subinterpreter-hangs](subinterpreter-hangs.md) | stuck | rare | fixed |
| [thread-shortage-strands-submitted-row](thread-shortage-strands-submitted-row.md) | stuck | rare | open |
| [three-moves-strand-idle-reader](three-moves-strand-idle-reader.md) | stuck | rare | open |
| [timed-out-append-all-keeps-lock](timed-out-append-all-keeps-lock.md) | stuck | rare | fixed |
| [try-hangs-behind-frozen-job](try-hangs-behind-frozen-job.md) | stuck | rare | fixed |
| [twins-oust-each-other](twins-oust-each-other.md) | stuck | rare | fixed |
| [two-losses-in-founding-elect-nobody](two-losses-in-founding-elect-nobody.md) | stuck | rare | fixed |
| [unit-gives-up-after-five-seconds](unit-gives-up-after-five-seconds.md) | stuck | rare | fixed |
| [unused-file-makes-peer-close-right-one](unused-file-makes-peer-close-right-one.md) | stuck | rare | fixed |
| [waiter-cut-from-two-stripes-keeps-grant](waiter-cut-from-two-stripes-keeps-grant.md) | stuck | rare | fixed |
| [declined-refill-leaves-follower-full](declined-refill-leaves-follower-full.md) | stuck | rare | fixed |
| [nested-run-stuck-without-cgroup](nested-run-stuck-without-cgroup.md) | stuck | rare | fixed |
| [aio-lock-breaks-anyio-on-eager-loop](aio-lock-breaks-anyio-on-eager-loop.md) | minor | plain | fixed |
| [blank-slots-slow-submit](blank-slots-slow-submit.md) | minor | plain | fixed |
| [close-waits-twice-and-drops-ctrl-c](close-waits-twice-and-drops-ctrl-c.md) | minor | plain | fixed |
| [daemon-on-loss-crashes-exit](daemon-on-loss-crashes-exit.md) | minor | plain | fixed |
| [dataset-drops-keep-pages](dataset-drops-keep-pages.md) | minor | plain | fixed |
| [examples-misread-typed-rows](examples-misread-typed-rows.md) | minor | plain | fixed |
| [failing-call-outwaits-deadline](failing-call-outwaits-deadline.md) | minor | plain | fixed |
| [harmless-signal-fails-append](harmless-signal-fails-append.md) | minor | plain | fixed |
| [holders-bounded-wait-kills-background-writer](holders-bounded-wait-kills-background-writer.md) | minor | plain | fixed |
| [idle-column-refuses-tries](idle-column-refuses-tries.md) | minor | plain | fixed |
| [join-times-out-early](join-times-out-early.md) | minor | plain | fixed |
| [killed-backup-leaves-draft](killed-backup-leaves-draft.md) | minor | plain | fixed |
| [killed-joiner-leaks-segment](killed-joiner-leaks-segment.md) | minor | plain | fixed |
| [large-append-outwaits-silent-server](large-append-outwaits-silent-server.md) | minor | plain | open |
| [late-cancel-escapes-anyio-scope](late-cancel-escapes-anyio-scope.md) | minor | plain | fixed |
| [lock-decorator-works-once](lock-decorator-works-once.md) | minor | plain | fixed |
| [lock-names-leak-memory](lock-names-leak-memory.md) | minor | plain | fixed |
| [long-read-ignores-ctrl-c](long-read-ignores-ctrl-c.md) | minor | plain | fixed |
| [marks-pile-up-in-memory](marks-pile-up-in-memory.md) | minor | plain | fixed |
| [null-range-crashes-c-read](null-range-crashes-c-read.md) | minor | plain | fixed |
| [python-exit-with-daemon-thread-leaves-file-open](python-exit-with-daemon-thread-leaves-file-open.md) | minor | plain | fixed |
| [seatless-reads-ignore-deadline-and-stop](seatless-reads-ignore-deadline-and-stop.md) | minor | plain | fixed |
| [slow-follower-takes-the-lead](slow-follower-takes-the-lead.md) | minor | plain | fixed |
| [stalled-disk-outlasts-deadline](stalled-disk-outlasts-deadline.md) | minor | plain | fixed |
| [standby-of-many-takes-over-late](standby-of-many-takes-over-late.md) | minor | plain | fixed |
| [status-polls-pass-the-lead-around](status-polls-pass-the-lead-around.md) | minor | plain | fixed |
| [stream-swallows-ctrl-c](stream-swallows-ctrl-c.md) | minor | plain | fixed |
| [truncate-all-refuses-tail](truncate-all-refuses-tail.md) | minor | plain | fixed |
| [try-lock-busy-during-large-sweep](try-lock-busy-during-large-sweep.md) | minor | plain | fixed |
| [check-passes-half-restored-file](check-passes-half-restored-file.md) | minor | rare | fixed |
| [ctrl-c-waits-for-last-look](ctrl-c-waits-for-last-look.md) | minor | rare | fixed |
| [damage-reported-as-unavailable](damage-reported-as-unavailable.md) | minor | rare | open |
| [damaged-seat-keeps-lock-silently](damaged-seat-keeps-lock-silently.md) | minor | rare | fixed |
| [dead-senders-shorten-token-horizon](dead-senders-shorten-token-horizon.md) | minor | rare | fixed |
| [direct-kills-closed-program-after-full-btrfs](direct-kills-closed-program-after-full-btrfs.md) | minor | rare | fixed |
| [execute-only-install-doubles-signals](execute-only-install-doubles-signals.md) | minor | rare | fixed |
| [fence-daemon-dirties-finished-job](fence-daemon-dirties-finished-job.md) | minor | rare | fixed |
| [full-btrfs-gives-bad-region](full-btrfs-gives-bad-region.md) | minor | rare | fixed |
| [full-follower-wiped-with-no-truncation](full-follower-wiped-with-no-truncation.md) | minor | rare | fixed |
| [hush-outruns-deadline](hush-outruns-deadline.md) | minor | rare | fixed |
| [killed-backup-leaves-empty-file](killed-backup-leaves-empty-file.md) | minor | rare | fixed |
| [marks-thread-reads-environment](marks-thread-reads-environment.md) | minor | rare | fixed |
| [mutex-relock-in-stop-scope-times-out](mutex-relock-in-stop-scope-times-out.md) | minor | rare | fixed |
| [old-mirror-reads-floors-as-address](old-mirror-reads-floors-as-address.md) | minor | rare | fixed |
| [refused-unused-file-is-changed](refused-unused-file-is-changed.md) | minor | rare | open |
| [run-swallows-term-sent-by-fuser](run-swallows-term-sent-by-fuser.md) | minor | rare | open |
| [scrub-misses-cached-pages](scrub-misses-cached-pages.md) | minor | rare | fixed |
| [starting-mirror-reported-up](starting-mirror-reported-up.md) | minor | rare | fixed |
| [status-overstates-times](status-overstates-times.md) | minor | rare | fixed |
| [task-refused-anothers-lock](task-refused-anothers-lock.md) | minor | rare | fixed |
| [two-stalls-double-the-grace](two-stalls-double-the-grace.md) | minor | rare | open |
| [waiting-search-keeps-dead-lives](waiting-search-keeps-dead-lives.md) | minor | rare | fixed |
| [emptied-column-says-out-of-range](emptied-column-says-out-of-range.md) | minor | rare | fixed |

## Fixed beside the stewards

The first is only partly fixed.

- [append-waits-for-large-sweep](append-waits-for-large-sweep.md)
- [append-with-no-time-left-its-lock](append-with-no-time-left-its-lock.md)
- [checker-missed-a-life](checker-missed-a-life.md)
- [crowd-keeps-mirrors-leaderless](crowd-keeps-mirrors-leaderless.md)
- [dead-truncator-holds-up-next-owner](dead-truncator-holds-up-next-owner.md)
- [direct-kills-healthy-joiners](direct-kills-healthy-joiners.md)
- [follower-never-passes-large-row](follower-never-passes-large-row.md)
- [follower-of-lost-rows-stuck](follower-of-lost-rows-stuck.md)
- [full-dataset-refuses-slowly](full-dataset-refuses-slowly.md)
- [large-free-revokes-healthy-peer](large-free-revokes-healthy-peer.md)
- [late-timeout-on-a-fast-network](late-timeout-on-a-fast-network.md)
- [later-call-passes-abandoned-append](later-call-passes-abandoned-append.md)
- [mass-start-fails](mass-start-fails.md)
- [backup-stalls-submitters](backup-stalls-submitters.md)
- [bound-append-gives-up](bound-append-gives-up.md)
- [closed-table-refuses-row](closed-table-refuses-row.md)
- [read-ahead-blocks-full-disks-truncation](read-ahead-blocks-full-disks-truncation.md)
- [refilled-mirror-outgrows-its-memory](refilled-mirror-outgrows-its-memory.md)
- [seat-that-nobody-won-stays-shut](seat-that-nobody-won-stays-shut.md)
- [served-restore-doubled-rows](served-restore-doubled-rows.md)
- [tls-policy-blames-secret](tls-policy-blames-secret.md)
- [try-behind-a-strained-steward](try-behind-a-strained-steward.md)
- [zeros-over-verdict-and-ruling](zeros-over-verdict-and-ruling.md)

## The round after format 4

[The plan](../plan-of-format-5.md) has its testers. Each file names its finder.

### Open

- [backups-run-out-of-time-under-load](backups-run-out-of-time-under-load.md)
- [command-runs-before-mirrors-have-a-leader](command-runs-before-mirrors-have-a-leader.md)
- [connection-fenced-for-good-by-flow-control](connection-fenced-for-good-by-flow-control.md)
- [containers-restore-is-hidden-from-hosts-note](containers-restore-is-hidden-from-hosts-note.md)
- [containers-restore-shuts-out-original](containers-restore-shuts-out-original.md)
- [damaged-journal-halves-joint-row](damaged-journal-halves-joint-row.md)
- [dead-guard-fences-restored-copy](dead-guard-fences-restored-copy.md)
- [dead-holder-waits-for-stripe](dead-holder-waits-for-stripe.md)
- [flipped-plain-byte-passes-check](flipped-plain-byte-passes-check.md)
- [frozen-keepers-starve-their-server](frozen-keepers-starve-their-server.md)
- [frozen-state-folder-dirties-healthy-run](frozen-state-folder-dirties-healthy-run.md)
- [frozen-state-folder-keeps-dead-holders-lock](frozen-state-folder-keeps-dead-holders-lock.md)
- [guards-append-spreads-outage-to-healthy-stripe](guards-append-spreads-outage-to-healthy-stripe.md)
- [handlers-append-deadlocks-in-unlock](handlers-append-deadlocks-in-unlock.md)
- [holder-waits-for-itself-through-second-table](holder-waits-for-itself-through-second-table.md)
- [hot-domain-repeats-epochs-after-rollback](hot-domain-repeats-epochs-after-rollback.md)
- [hundreds-of-peers-reclaim-late](hundreds-of-peers-reclaim-late.md)
- [interrupted-restore-lists-replaced-files-losses](interrupted-restore-lists-replaced-files-losses.md)
- [joint-token-deleted-with-other-column](joint-token-deleted-with-other-column.md)
- [killed-reapers-row-lands-under-library-owner](killed-reapers-row-lands-under-library-owner.md)
- [killed-tries-never-free-silent-holder](killed-tries-never-free-silent-holder.md)
- [later-row-passes-append-all](later-row-passes-append-all.md)
- [machine-snapshot-loses-rows-silently](machine-snapshot-loses-rows-silently.md)
- [neighbours-fsync-on-slow-disk-revokes-holders](neighbours-fsync-on-slow-disk-revokes-holders.md)
- [offset-stored-ahead-of-a-drop-stays-too-high](offset-stored-ahead-of-a-drop-stays-too-high.md)
- [paused-writer-keeps-column-for-leaders-lease](paused-writer-keeps-column-for-leaders-lease.md)
- [peek-calls-revoked-holders-domain-clean-after-a-rival](peek-calls-revoked-holders-domain-clean-after-a-rival.md)
- [power-loss-rewinds-offset-past-dropped-rows](power-loss-rewinds-offset-past-dropped-rows.md)
- [refused-dataset-leaves-its-name](refused-dataset-leaves-its-name.md)
- [refused-unused-file-is-changed](refused-unused-file-is-changed.md)
- [restore-leaves-hole-in-unnamed-source](restore-leaves-hole-in-unnamed-source.md)
- [returning-unlock-refuses-rows](returning-unlock-refuses-rows.md)
- [swarm-tries-before-an-owed-release-is-retried](swarm-tries-before-an-owed-release-is-retried.md)
- [torn-slot-of-unnoticed-death-blocks-reclaim](torn-slot-of-unnoticed-death-blocks-reclaim.md)
- [unrelated-guard-keeps-rows-from-steward](unrelated-guard-keeps-rows-from-steward.md)
- [workers-next-lock-frees-leaders-thread](workers-next-lock-frees-leaders-thread.md)

### Partly fixed

- [added-column-changes-a-named-tuples-meaning](added-column-changes-a-named-tuples-meaning.md)
- [added-columns-first-row-ignores-deadline](added-columns-first-row-ignores-deadline.md)
- [append-after-death-reads-every-record](append-after-death-reads-every-record.md)
- [append-passed-more-than-n-times](append-passed-more-than-n-times.md)
- [append-resent-to-steward-loses-its-turn](append-resent-to-steward-loses-its-turn.md)
- [appends-keep-steward-from-hot-column](appends-keep-steward-from-hot-column.md)
- [backup-copies-plain-bytes-under-others-locks](backup-copies-plain-bytes-under-others-locks.md)
- [brief-callers-never-reclaim-dead-leader](brief-callers-never-reclaim-dead-leader.md)
- [callbacks-drop-lets-leader-lock-untold](callbacks-drop-lets-leader-lock-untold.md)
- [change-in-outage-keeps-locks](change-in-outage-keeps-locks.md)
- [changed-file-at-another-path-doubles-rows](changed-file-at-another-path-doubles-rows.md)
- [cloned-machine-takes-paused-holder-for-dead](cloned-machine-takes-paused-holder-for-dead.md)
- [crashed-job-in-namespace-blocks-next-run](crashed-job-in-namespace-blocks-next-run.md)
- [damaged-revocation-keeps-dead-holders-lock](damaged-revocation-keeps-dead-holders-lock.md)
- [dead-writers-row-drops-kept-rows](dead-writers-row-drops-kept-rows.md)
- [disk-snapshot-passes-for-another-user](disk-snapshot-passes-for-another-user.md)
- [drop-syncs-whole-dataset-under-lock](drop-syncs-whole-dataset-under-lock.md)
- [exec-on-direct-keeps-lock](exec-on-direct-keeps-lock.md)
- [failed-small-allocation-breaks-calls](failed-small-allocation-breaks-calls.md)
- [format-spares-older-releases-command](format-spares-older-releases-command.md)
- [full-disk-withholds-receipts-of-committed-rows](full-disk-withholds-receipts-of-committed-rows.md)
- [guarded-rows-reclaim-late-on-stripes](guarded-rows-reclaim-late-on-stripes.md)
- [half-written-disk-loses-rows-unnoticed](half-written-disk-loses-rows-unnoticed.md)
- [killed-jobs-row-lands-under-next-run](killed-jobs-row-lands-under-next-run.md)
- [killed-upgrade-loses-own-seats-count](killed-upgrade-loses-own-seats-count.md)
- [large-cluster-stalls-after-deaths](large-cluster-stalls-after-deaths.md)
- [later-faulthandler-dies-of-sigbus](later-faulthandler-dies-of-sigbus.md)
- [lone-survivor-frees-200000-late](lone-survivor-frees-200000-late.md)
- [lone-survivor-reclaims-late](lone-survivor-reclaims-late.md)
- [long-step-starves-stewards-links](long-step-starves-stewards-links.md)
- [mirror-outgrows-its-gigabyte](mirror-outgrows-its-gigabyte.md)
- [mounted-file-confirms-after-deletion](mounted-file-confirms-after-deletion.md)
- [new-host-name-forgets-set-aside-folder](new-host-name-forgets-set-aside-folder.md)
- [old-death-and-ruined-origin-block-backups](old-death-and-ruined-origin-block-backups.md)
- [other-host-takes-over-from-stopped-keeper](other-host-takes-over-from-stopped-keeper.md)
- [overload-fills-senders-memory](overload-fills-senders-memory.md)
- [packing-stalls-event-loop](packing-stalls-event-loop.md)
- [page-that-went-back-repeats-epochs](page-that-went-back-repeats-epochs.md)
- [paused-bystander-locks-expiring-column](paused-bystander-locks-expiring-column.md)
- [paused-stand-in-stops-other-columns](paused-stand-in-stops-other-columns.md)
- [paused-sweeper-reclaims-late](paused-sweeper-reclaims-late.md)
- [power-loss-brings-back-dead-writers-row](power-loss-brings-back-dead-writers-row.md)
- [power-loss-halves-row-for-two-columns](power-loss-halves-row-for-two-columns.md)
- [read-all-aborts-on-memory-shortage](read-all-aborts-on-memory-shortage.md)
- [reader-has-another-regions-job-killed](reader-has-another-regions-job-killed.md)
- [readers-lock-blocks-restore-of-an-earlier-format](readers-lock-blocks-restore-of-an-earlier-format.md)
- [recreated-file-runs-two-commands](recreated-file-runs-two-commands.md)
- [restarted-container-misses-disks-rollback](restarted-container-misses-disks-rollback.md)
- [restore-halves-row-past-truncated-column](restore-halves-row-past-truncated-column.md)
- [restore-of-servers-file-spares-command](restore-of-servers-file-spares-command.md)
- [restored-copy-kills-originals-command](restored-copy-kills-originals-command.md)
- [ruined-name-blocks-every-backup](ruined-name-blocks-every-backup.md)
- [second-restore-names-growths-copy-as-loss](second-restore-names-growths-copy-as-loss.md)
- [second-return-to-backup-is-undone](second-return-to-backup-is-undone.md)
- [second-tables-row-lands-after-takeover](second-tables-row-lands-after-takeover.md)
- [senders-close-outwaits-silent-server](senders-close-outwaits-silent-server.md)
- [senders-queue-for-full-column](senders-queue-for-full-column.md)
- [server-refuses-service-in-its-group](server-refuses-service-in-its-group.md)
- [signal-lets-later-row-pass](signal-lets-later-row-pass.md)
- [stray-write-hides-a-slot](stray-write-hides-a-slot.md)
- [submit-all-deadlocks-lock-all](submit-all-deadlocks-lock-all.md)
- [thousands-held-reclaim-late-on-gigabit](thousands-held-reclaim-late-on-gigabit.md)
- [unreadable-path-confirms-after-move](unreadable-path-confirms-after-move.md)
- [unseen-disk-error-loses-confirmed-row](unseen-disk-error-loses-confirmed-row.md)
- [with-many-locks-takes-quadratic-time](with-many-locks-takes-quadratic-time.md)
- [zeroed-flag-of-running-peer-stops-office](zeroed-flag-of-running-peer-stops-office.md)
- [zeroed-record-halves-transaction](zeroed-record-halves-transaction.md)

### Neither open nor fixed

- [append-under-guard-refused-behind-others-joint-row](append-under-guard-refused-behind-others-joint-row.md)
- [dataset-numbers-jump-with-no-restore](dataset-numbers-jump-with-no-restore.md)
- [dropped-rows-once-not-erased](dropped-rows-once-not-erased.md)
- [flush-fails-for-good-after-ended-threads-loss](flush-fails-for-good-after-ended-threads-loss.md)
- [keep-reports-limit-above-domains-size](keep-reports-limit-above-domains-size.md)
- [polars-misreads-narrow-decimals](polars-misreads-narrow-decimals.md)
- [preferred-mirror-waits-beside-a-busy-disk](preferred-mirror-waits-beside-a-busy-disk.md)
- [refused-batch-packs-and-drops](refused-batch-packs-and-drops.md)
- [snapshot-from-dropped-start-is-truncated](snapshot-from-dropped-start-is-truncated.md)
- [timed-out-wait-for-append-lands-with-no-token](timed-out-wait-for-append-lands-with-no-token.md)

### Fixed

- [add-column-moves-handles-tuples](add-column-moves-handles-tuples.md)
- [added-column-breaks-old-named-tuples](added-column-breaks-old-named-tuples.md)
- [added-column-inflates-scans](added-column-inflates-scans.md)
- [added-column-makes-retention-drop-all](added-column-makes-retention-drop-all.md)
- [added-column-outgrows-csv-header](added-column-outgrows-csv-header.md)
- [aio-drop-stalls-every-task](aio-drop-stalls-every-task.md)
- [aio-holder-hangs-in-its-own-calls](aio-holder-hangs-in-its-own-calls.md)
- [aio-row-behind-schema-look-is-read-late](aio-row-behind-schema-look-is-read-late.md)
- [aio-schema-look-uses-up-stream](aio-schema-look-uses-up-stream.md)
- [alert-on-mirrors-misses-refusing-stripe](alert-on-mirrors-misses-refusing-stripe.md)
- [another-region-frees-deposed-leader](another-region-frees-deposed-leader.md)
- [append-after-death-keeps-lock-for-minutes](append-after-death-keeps-lock-for-minutes.md)
- [append-all-passes-waiting-append](append-all-passes-waiting-append.md)
- [append-behind-submit-ends-unknown](append-behind-submit-ends-unknown.md)
- [append-keeps-lock-through-outage](append-keeps-lock-through-outage.md)
- [append-prints-epoch-zero](append-prints-epoch-zero.md)
- [append-says-absent-row-may-commit](append-says-absent-row-may-commit.md)
- [appends-confirmed-into-deleted-file](appends-confirmed-into-deleted-file.md)
- [asyncio-holder-waits-for-itself](asyncio-holder-waits-for-itself.md)
- [audits-dead-guards-refuse-its-live-ones](audits-dead-guards-refuse-its-live-ones.md)
- [audits-thread-is-taken-for-a-stray](audits-thread-is-taken-for-a-stray.md)
- [backup-drops-rows-past-old-record](backup-drops-rows-past-old-record.md)
- [backup-hides-old-record-from-append](backup-hides-old-record-from-append.md)
- [backup-keeps-locks-through-outage](backup-keeps-locks-through-outage.md)
- [backup-misses-source-removed-after-its-moment](backup-misses-source-removed-after-its-moment.md)
- [backup-to-stalled-disk-keeps-every-lock](backup-to-stalled-disk-keeps-every-lock.md)
- [backup-with-no-locks-omits-a-long-holder](backup-with-no-locks-omits-a-long-holder.md)
- [bare-locks-task-refused-for-good](bare-locks-task-refused-for-good.md)
- [batch-begun-under-guard-lands-after-takeover](batch-begun-under-guard-lands-after-takeover.md)
- [benchmark-stalls-on-full-sources](benchmark-stalls-on-full-sources.md)
- [better-backup-passes-lost-cursor](better-backup-passes-lost-cursor.md)
- [bindings-lose-results-without-memory](bindings-lose-results-without-memory.md)
- [bound-append-passes-earlier-submission](bound-append-passes-earlier-submission.md)
- [brief-locks-still-miss-dead-leader](brief-locks-still-miss-dead-leader.md)
- [burst-into-small-kept-column-stalls-it](burst-into-small-kept-column-stalls-it.md)
- [busy-limited-dataset-starves-distant-reader](busy-limited-dataset-starves-distant-reader.md)
- [busy-region-restore-names-false-loss](busy-region-restore-names-false-loss.md)
- [busy-server-aborts-without-descriptors](busy-server-aborts-without-descriptors.md)
- [c-source-skips-refused-row](c-source-skips-refused-row.md)
- [c-truncation-outlives-its-leader](c-truncation-outlives-its-leader.md)
- [callbacks-drop-frees-leaders-own-thread](callbacks-drop-frees-leaders-own-thread.md)
- [callbacks-unlock-in-a-pause-frees-leader](callbacks-unlock-in-a-pause-frees-leader.md)
- [cancelled-snapshot-keeps-its-hold](cancelled-snapshot-keeps-its-hold.md)
- [cat-fails-beside-one-truncation](cat-fails-beside-one-truncation.md)
- [change-across-stripes-keeps-locks-in-outage](change-across-stripes-keeps-locks-in-outage.md)
- [changing-workers-never-expire-rows](changing-workers-never-expire-rows.md)
- [check-passes-page-that-went-back](check-passes-page-that-went-back.md)
- [check-passes-wiped-sources](check-passes-wiped-sources.md)
- [checker-awaits-finished-reclaim](checker-awaits-finished-reclaim.md)
- [checkpoint-fails-guards-write](checkpoint-fails-guards-write.md)
- [chroot-ends-table](chroot-ends-table.md)
- [clean-leader-trips-dirty-alert](clean-leader-trips-dirty-alert.md)
- [clean-mark-hides-dead-droppers-rows](clean-mark-hides-dead-droppers-rows.md)
- [close-aborts-on-memory-shortage](close-aborts-on-memory-shortage.md)
- [close-releases-lock-ahead-of-tied-row](close-releases-lock-ahead-of-tied-row.md)
- [closed-handle-sends-named-tuple-to-wrong-column](closed-handle-sends-named-tuple-to-wrong-column.md)
- [closed-table-frees-leaders-thread](closed-table-frees-leaders-thread.md)
- [closed-table-stops-retention-for-all](closed-table-stops-retention-for-all.md)
- [cluster-forgets-mirrors-with-one-file](cluster-forgets-mirrors-with-one-file.md)
- [cluster-never-stops-beside-deaf-peer](cluster-never-stops-beside-deaf-peer.md)
- [cluster-refuses-damaged-first-mirror](cluster-refuses-damaged-first-mirror.md)
- [cluster-serves-mirrors-backup-alone](cluster-serves-mirrors-backup-alone.md)
- [cluster-succeeds-though-a-peer-crashed](cluster-succeeds-though-a-peer-crashed.md)
- [cold-check-deposes-leaders](cold-check-deposes-leaders.md)
- [committed-row-settles-as-lost](committed-row-settles-as-lost.md)
- [continued-frozen-job-runs-when-keeper-is-killed](continued-frozen-job-runs-when-keeper-is-killed.md)
- [copied-record-passes-for-damage](copied-record-passes-for-damage.md)
- [creation-in-outage-keeps-catalogue](creation-in-outage-keeps-catalogue.md)
- [crowd-of-waiters-stalls-column](crowd-of-waiters-stalls-column.md)
- [ctrl-c-just-after-a-look-acts-late](ctrl-c-just-after-a-look-acts-late.md)
- [cut-off-leader-hangs](cut-off-leader-hangs.md)
- [cut-off-timekeeper-keeps-old-rows](cut-off-timekeeper-keeps-old-rows.md)
- [cut-truncation-is-never-erased](cut-truncation-is-never-erased.md)
- [damage-reported-as-unavailable](damage-reported-as-unavailable.md)
- [damaged-cursor-hangs-sender](damaged-cursor-hangs-sender.md)
- [damaged-name-blocks-every-backup](damaged-name-blocks-every-backup.md)
- [damaged-seat-keeps-lock-silently](damaged-seat-keeps-lock-silently.md)
- [damaged-tag-drops-confirmed-row](damaged-tag-drops-confirmed-row.md)
- [date-set-back-skips-rows](date-set-back-skips-rows.md)
- [dead-steward-leaves-dropped-rows](dead-steward-leaves-dropped-rows.md)
- [dead-stripe-stops-healthy-stripes](dead-stripe-stops-healthy-stripes.md)
- [dead-table-says-it-carries-on](dead-table-says-it-carries-on.md)
- [dead-writers-row-returns-where-record-ends-a-page](dead-writers-row-returns-where-record-ends-a-page.md)
- [deaf-leader-gets-leeway-twice](deaf-leader-gets-leeway-twice.md)
- [dictionary-of-views-is-expanded-first](dictionary-of-views-is-expanded-first.md)
- [disk-snapshot-passes-with-no-state-folder](disk-snapshot-passes-with-no-state-folder.md)
- [distant-run-keeps-lock-and-never-starts](distant-run-keeps-lock-and-never-starts.md)
- [distant-run-n-never-gets-free-lock](distant-run-n-never-gets-free-lock.md)
- [distant-timekeeper-stops-all-expiry](distant-timekeeper-stops-all-expiry.md)
- [drain-calls-a-restart-a-usage-error](drain-calls-a-restart-a-usage-error.md)
- [drained-machine-never-joins-again](drained-machine-never-joins-again.md)
- [drop-and-power-loss-erase-synced-rows](drop-and-power-loss-erase-synced-rows.md)
- [drop-starts-its-timeout-twice](drop-starts-its-timeout-twice.md)
- [drops-look-for-waiters-ends-life](drops-look-for-waiters-ends-life.md)
- [each-closed-table-keeps-memory](each-closed-table-keeps-memory.md)
- [empty-column-refused-as-full](empty-column-refused-as-full.md)
- [emptying-left-over-mirrors-in-turn-reports-loss](emptying-left-over-mirrors-in-turn-reports-loss.md)
- [ended-workers-loss-refuses-threads-for-good](ended-workers-loss-refuses-threads-for-good.md)
- [ending-hold-makes-retention-drop-all](ending-hold-makes-retention-drop-all.md)
- [ending-thread-hides-leaders-helper](ending-thread-hides-leaders-helper.md)
- [equal-pandas-index-is-refused](equal-pandas-index-is-refused.md)
- [errors-name-false-causes](errors-name-false-causes.md)
- [every-visit-locks-dev-shm](every-visit-locks-dev-shm.md)
- [expiry-after-restore-fails-caught-up-reader](expiry-after-restore-fails-caught-up-reader.md)
- [failed-allocation-hides-lost-row](failed-allocation-hides-lost-row.md)
- [failed-allocation-leaves-dead-submitter](failed-allocation-leaves-dead-submitter.md)
- [failed-allocation-wedges-catalogue](failed-allocation-wedges-catalogue.md)
- [failed-commit-spoils-next-token](failed-commit-spoils-next-token.md)
- [failed-disk-strands-readers](failed-disk-strands-readers.md)
- [failed-grow-unlocks-clean](failed-grow-unlocks-clean.md)
- [first-revocation-in-outage-shuts-out-newcomers](first-revocation-in-outage-shuts-out-newcomers.md)
- [first-row-after-restore-is-skipped-as-damage](first-row-after-restore-is-skipped-as-damage.md)
- [first-serve-with-waiting-worker-condemns-stripe](first-serve-with-waiting-worker-condemns-stripe.md)
- [first-takeover-needs-every-stripe](first-takeover-needs-every-stripe.md)
- [flipped-bit-ruins-torn-record](flipped-bit-ruins-torn-record.md)
- [flipped-catalogue-lock-blocks-backups](flipped-catalogue-lock-blocks-backups.md)
- [flipped-term-gives-two-stewards](flipped-term-gives-two-stewards.md)
- [follow-overruns-its-timeout](follow-overruns-its-timeout.md)
- [follower-keeps-removed-names-until-it-reads](follower-keeps-removed-names-until-it-reads.md)
- [follower-misses-dead-writers-committed-row](follower-misses-dead-writers-committed-row.md)
- [follower-of-datasets-falls-behind](follower-of-datasets-falls-behind.md)
- [follower-rereads-column-after-restore](follower-rereads-column-after-restore.md)
- [follower-skips-rows-after-memory-error](follower-skips-rows-after-memory-error.md)
- [follower-thread-aborts-on-memory-shortage](follower-thread-aborts-on-memory-shortage.md)
- [followers-checkpoint-ends-lone-writers-life](followers-checkpoint-ends-lone-writers-life.md)
- [followers-descriptor-hides-rows](followers-descriptor-hides-rows.md)
- [followers-slow-the-writers](followers-slow-the-writers.md)
- [full-disks-refusal-drops-kept-rows](full-disks-refusal-drops-kept-rows.md)
- [full-restored-column-overwrites-confirmed-rows](full-restored-column-overwrites-confirmed-rows.md)
- [garbled-first-sector-keeps-mirror-down](garbled-first-sector-keeps-mirror-down.md)
- [gold-and-mold-refuse-library](gold-and-mold-refuse-library.md)
- [growth-past-flipped-name-loses-row](growth-past-flipped-name-loses-row.md)
- [guarded-appenders-keep-steward-out](guarded-appenders-keep-steward-out.md)
- [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md)
- [half-dropped-append-loses-synced-rows](half-dropped-append-loses-synced-rows.md)
- [half-float-column-that-is-the-index-crashes-append](half-float-column-that-is-the-index-crashes-append.md)
- [hand-over-refuses-rows-for-one-full-disk](hand-over-refuses-rows-for-one-full-disk.md)
- [handler-of-second-table-keeps-catalogue](handler-of-second-table-keeps-catalogue.md)
- [handlers-unlock-waits-for-own-change](handlers-unlock-waits-for-own-change.md)
- [healthy-followers-are-called-silent](healthy-followers-are-called-silent.md)
- [held-columns-delay-others-expiry](held-columns-delay-others-expiry.md)
- [held-snapshot-delays-exit-in-outage](held-snapshot-delays-exit-in-outage.md)
- [held-snapshot-overruns-its-timeout](held-snapshot-overruns-its-timeout.md)
- [held-snapshot-slows-writers-to-a-crawl](held-snapshot-slows-writers-to-a-crawl.md)
- [held-snapshots-end-stops-event-loop](held-snapshots-end-stops-event-loop.md)
- [import-leaves-refused-rows](import-leaves-refused-rows.md)
- [independent-heartbeat-frees-leaders-thread](independent-heartbeat-frees-leaders-thread.md)
- [inner-block-hears-for-deposed-leader](inner-block-hears-for-deposed-leader.md)
- [joint-row-misses-the-circle](joint-row-misses-the-circle.md)
- [joint-rows-and-truncations-hang-distant-reader](joint-rows-and-truncations-hang-distant-reader.md)
- [keep-drops-a-consumers-cursors](keep-drops-a-consumers-cursors.md)
- [keep-holds-lock-through-outage](keep-holds-lock-through-outage.md)
- [keep-stalls-expiry-in-large-region](keep-stalls-expiry-in-large-region.md)
- [keep-walks-every-block-under-lock](keep-walks-every-block-under-lock.md)
- [kept-batch-overruns-its-deadline](kept-batch-overruns-its-deadline.md)
- [kept-column-never-clears-the-alert-on-fill](kept-column-never-clears-the-alert-on-fill.md)
- [killed-growth-bars-steward](killed-growth-bars-steward.md)
- [killed-keeper-with-frozen-state-folder-overlaps](killed-keeper-with-frozen-state-folder-overlaps.md)
- [killed-migrator-loses-uncounted-revocations](killed-migrator-loses-uncounted-revocations.md)
- [killed-reaper-and-keeper-leave-job-running](killed-reaper-and-keeper-leave-job-running.md)
- [killed-restore-calls-uncommitted-rows-lost](killed-restore-calls-uncommitted-rows-lost.md)
- [killed-restore-shows-deleted-bytes](killed-restore-shows-deleted-bytes.md)
- [killed-restores-note-repeats-epochs](killed-restores-note-repeats-epochs.md)
- [killed-run-with-no-cgroup-keeps-lock](killed-run-with-no-cgroup-keeps-lock.md)
- [killed-serving-holder-drops-kept-rows](killed-serving-holder-drops-kept-rows.md)
- [killed-steward-condemns-sound-column](killed-steward-condemns-sound-column.md)
- [killed-submitter-drops-kept-rows](killed-submitter-drops-kept-rows.md)
- [killed-submitter-empties-tight-column](killed-submitter-empties-tight-column.md)
- [lagging-follower-outwaits-silent-stripe](lagging-follower-outwaits-silent-stripe.md)
- [lapsed-watch-leaves-office-vacant](lapsed-watch-leaves-office-vacant.md)
- [large-append-outwaits-silent-server](large-append-outwaits-silent-server.md)
- [large-read-with-no-start-is-truncated](large-read-with-no-start-is-truncated.md)
- [large-removal-stalls-stripe](large-removal-stalls-stripe.md)
- [late-hold-says-unavailable](late-hold-says-unavailable.md)
- [late-release-ends-anothers-hold](late-release-ends-anothers-hold.md)
- [later-block-hides-logs-synced-rows](later-block-hides-logs-synced-rows.md)
- [lease-fails-opening](lease-fails-opening.md)
- [leeway-of-one-second-lasts-many](leeway-of-one-second-lasts-many.md)
- [library-doubles-submitted-row](library-doubles-submitted-row.md)
- [listing-races-past-1024-domains](listing-races-past-1024-domains.md)
- [live-restore-names-false-losses](live-restore-names-false-losses.md)
- [logs-next-lap-overtakes-its-block](logs-next-lap-overtakes-its-block.md)
- [long-queues-fail-backup](long-queues-fail-backup.md)
- [loops-released-holds-pile-up](loops-released-holds-pile-up.md)
- [lost-cursor-reads-whole-column-and-fills-memory](lost-cursor-reads-whole-column-and-fills-memory.md)
- [lost-election-hangs-restore](lost-election-hangs-restore.md)
- [lost-guard-never-calls-on-loss](lost-guard-never-calls-on-loss.md)
- [lost-guards-row-settles-as-committed](lost-guards-row-settles-as-committed.md)
- [lost-replies-stall-stripe](lost-replies-stall-stripe.md)
- [ls-calls-growing-dataset-damaged](ls-calls-growing-dataset-damaged.md)
- [lucky-first-lock-slows-backup-again](lucky-first-lock-slows-backup-again.md)
- [memory-shortage-aborts-link](memory-shortage-aborts-link.md)
- [memory-shortage-hides-finished-change](memory-shortage-hides-finished-change.md)
- [memory-shortage-tears-requests](memory-shortage-tears-requests.md)
- [metrics-fails-beside-removal](metrics-fails-beside-removal.md)
- [metrics-reads-kept-columns-one-by-one](metrics-reads-kept-columns-one-by-one.md)
- [mirror-recipe-cannot-listen](mirror-recipe-cannot-listen.md)
- [mirrors-never-try-second-address](mirrors-never-try-second-address.md)
- [move-to-other-stripes-old-port-closes-region](move-to-other-stripes-old-port-closes-region.md)
- [moved-mirror-delays-pledge](moved-mirror-delays-pledge.md)
- [moved-stripe-blocks-restart](moved-stripe-blocks-restart.md)
- [named-index-vanishes-through-pyarrow](named-index-vanishes-through-pyarrow.md)
- [nested-job-blocks-unrelated-dirty-run](nested-job-blocks-unrelated-dirty-run.md)
- [ninth-restore-loses-idle-cursor](ninth-restore-loses-idle-cursor.md)
- [offset-loses-its-fraction](offset-loses-its-fraction.md)
- [offset-passes-row-refused-for-its-guard](offset-passes-row-refused-for-its-guard.md)
- [old-copy-restored-aside-hides-lost-rows](old-copy-restored-aside-hides-lost-rows.md)
- [old-stripe-gives-domain-deleted-bytes](old-stripe-gives-domain-deleted-bytes.md)
- [older-task-refused-for-lock-that-others-close](older-task-refused-for-lock-that-others-close.md)
- [one-lock-leaves-column-in-a-queue](one-lock-leaves-column-in-a-queue.md)
- [other-host-takes-over-beside-orphans](other-host-takes-over-beside-orphans.md)
- [outgoing-connection-keeps-server-from-its-port](outgoing-connection-keeps-server-from-its-port.md)
- [overlay-hides-refused-write](overlay-hides-refused-write.md)
- [oversized-categorical-is-expanded-first](oversized-categorical-is-expanded-first.md)
- [overtaken-follower-misses-last-rows](overtaken-follower-misses-last-rows.md)
- [overtaken-follower-never-gets-a-row](overtaken-follower-never-gets-a-row.md)
- [overwritten-file-still-confirms](overwritten-file-still-confirms.md)
- [own-unlock-ignores-calls-deadline](own-unlock-ignores-calls-deadline.md)
- [pandas-index-is-stored-as-nulls](pandas-index-is-stored-as-nulls.md)
- [pandas-index-named-as-column-vanishes](pandas-index-named-as-column-vanishes.md)
- [paused-holder-outlasts-its-hold](paused-holder-outlasts-its-hold.md)
- [paused-revoke-writes-into-next-table](paused-revoke-writes-into-next-table.md)
- [paused-steward-after-late-beat-stops-rows](paused-steward-after-late-beat-stops-rows.md)
- [peek-frees-deposed-leaders-thread](peek-frees-deposed-leaders-thread.md)
- [peer-with-no-descriptor-has-no-witness](peer-with-no-descriptor-has-no-witness.md)
- [periodic-writer-outgrows-limit](periodic-writer-outgrows-limit.md)
- [pipeline-example-loses-sales-at-rotation](pipeline-example-loses-sales-at-rotation.md)
- [pipeline-example-misreads-log](pipeline-example-misreads-log.md)
- [pipeline-example-skips-rotated-log](pipeline-example-skips-rotated-log.md)
- [polars-objects-are-stored-as-pointers](polars-objects-are-stored-as-pointers.md)
- [backup-test-met-a-life-that-a-shortage-had-ended](backup-test-met-a-life-that-a-shortage-had-ended.md)
- [outage-revokes-a-crowds-holders](outage-revokes-a-crowds-holders.md)
- [peek-during-a-repair-misses-the-death](peek-during-a-repair-misses-the-death.md)
- [erasure-clears-the-offices-ring](erasure-clears-the-offices-ring.md)
- [polling-standby-delays-reclaim-by-seconds](polling-standby-delays-reclaim-by-seconds.md)
- [pool-threads-flush-confirms-lost-row](pool-threads-flush-confirms-lost-row.md)
- [power-loss-gives-new-domain-deleted-bytes](power-loss-gives-new-domain-deleted-bytes.md)
- [power-loss-halves-transaction-unnamed](power-loss-halves-transaction-unnamed.md)
- [power-loss-rewinds-first-dropped-offset](power-loss-rewinds-first-dropped-offset.md)
- [power-loss-rewinds-offset-in-half-dropped-block](power-loss-rewinds-offset-in-half-dropped-block.md)
- [power-loss-rewinds-offset-of-dropped-rows](power-loss-rewinds-offset-of-dropped-rows.md)
- [python-exit-crashes-over-tls](python-exit-crashes-over-tls.md)
- [race-of-submitters-hangs-holder](race-of-submitters-hangs-holder.md)
- [read-with-no-start-gives-truncated](read-with-no-start-gives-truncated.md)
- [read-with-no-start-is-truncated](read-with-no-start-is-truncated.md)
- [reader-at-gap-skips-rows-of-better-backup](reader-at-gap-skips-rows-of-better-backup.md)
- [reader-fills-servers-memory](reader-fills-servers-memory.md)
- [readers-lock-keeps-dropped-rows-space](readers-lock-keeps-dropped-rows-space.md)
- [readers-lock-keeps-first-server-out](readers-lock-keeps-first-server-out.md)
- [readers-lock-keeps-restarted-container-out](readers-lock-keeps-restarted-container-out.md)
- [reclaim-late-behind-second-death](reclaim-late-behind-second-death.md)
- [reconnecting-restore-is-refused-by-itself](reconnecting-restore-is-refused-by-itself.md)
- [refill-after-lost-ledger-keeps-deleted-rows](refill-after-lost-ledger-keeps-deleted-rows.md)
- [refused-batch-drops-kept-rows](refused-batch-drops-kept-rows.md)
- [refused-key-asks-for-epoch](refused-key-asks-for-epoch.md)
- [refused-live-restore-revokes-peers](refused-live-restore-revokes-peers.md)
- [refused-offer-drops-kept-rows](refused-offer-drops-kept-rows.md)
- [refused-pass-puts-head-inside-a-row](refused-pass-puts-head-inside-a-row.md)
- [refused-rejoin-ends-submission-as-revoked](refused-rejoin-ends-submission-as-revoked.md)
- [refused-restore-replaces-service-users-note](refused-restore-replaces-service-users-note.md)
- [refused-restore-shuts-healthy-stripe](refused-restore-shuts-healthy-stripe.md)
- [refused-submit-many-fills-disk](refused-submit-many-fills-disk.md)
- [rejoined-run-kills-its-own-job](rejoined-run-kills-its-own-job.md)
- [relay-stalls-on-dead-ipv6-address](relay-stalls-on-dead-ipv6-address.md)
- [relay-that-cannot-connect-strands-rows](relay-that-cannot-connect-strands-rows.md)
- [release-probes-silent-stripe](release-probes-silent-stripe.md)
- [released-hold-leaves-dataset-over-limit](released-hold-leaves-dataset-over-limit.md)
- [released-hold-refuses-own-drop](released-hold-refuses-own-drop.md)
- [relinked-path-ends-every-table](relinked-path-ends-every-table.md)
- [remark-keeps-an-old-cause](remark-keeps-an-old-cause.md)
- [removal-outlives-failed-unlock](removal-outlives-failed-unlock.md)
- [remove-all-syncs-table-for-each-name](remove-all-syncs-table-for-each-name.md)
- [removed-name-stops-follower](removed-name-stops-follower.md)
- [renamed-old-copy-passes-for-the-latest](renamed-old-copy-passes-for-the-latest.md)
- [replaced-holder-vouches-for-empty-mirror](replaced-holder-vouches-for-empty-mirror.md)
- [restarted-steward-serves-another-region](restarted-steward-serves-another-region.md)
- [restarting-steward-keeps-servers-port](restarting-steward-keeps-servers-port.md)
- [restful-waiter-keeps-lock-through-outage](restful-waiter-keeps-lock-through-outage.md)
- [restore-doubles-rows-of-torn-submission](restore-doubles-rows-of-torn-submission.md)
- [restore-drops-log-rows-and-keeps-their-offsets](restore-drops-log-rows-and-keeps-their-offsets.md)
- [restore-drops-rows-for-annex-label](restore-drops-rows-for-annex-label.md)
- [restore-empties-partner-of-truncated-column](restore-empties-partner-of-truncated-column.md)
- [restore-erases-synced-rows-of-dataset](restore-erases-synced-rows-of-dataset.md)
- [restore-hides-failed-last-sync](restore-hides-failed-last-sync.md)
- [restore-keeps-offset-of-lost-batch](restore-keeps-offset-of-lost-batch.md)
- [restore-leaves-offset-past-lost-rows](restore-leaves-offset-past-lost-rows.md)
- [restore-loses-sources-with-status-0](restore-loses-sources-with-status-0.md)
- [restore-of-sound-backup-rewinds-offset](restore-of-sound-backup-rewinds-offset.md)
- [restore-restarts-source-beside-its-rows](restore-restarts-source-beside-its-rows.md)
- [restored-backup-denies-committed-row](restored-backup-denies-committed-row.md)
- [restored-clone-shuts-user-out-of-original](restored-clone-shuts-user-out-of-original.md)
- [restored-dataset-denies-row-that-it-has](restored-dataset-denies-row-that-it-has.md)
- [retention-leaves-dropped-rows-in-the-log](retention-leaves-dropped-rows-in-the-log.md)
- [retried-drop-erases-synced-rows](retried-drop-erases-synced-rows.md)
- [retried-release-ends-next-hold](retried-release-ends-next-hold.md)
- [retried-transaction-commits-nothing](retried-transaction-commits-nothing.md)
- [retry-with-under-commits-nothing](retry-with-under-commits-nothing.md)
- [reused-addresses-end-running-peers](reused-addresses-end-running-peers.md)
- [revoked-demo-peer-fails-cluster](revoked-demo-peer-fails-cluster.md)
- [revoked-keep-says-corrupt](revoked-keep-says-corrupt.md)
- [rollback-and-many-restarts-pass-client](rollback-and-many-restarts-pass-client.md)
- [rollback-at-new-address-passes-client](rollback-at-new-address-passes-client.md)
- [row-of-job-with-clean-environment-lands-late](row-of-job-with-clean-environment-lands-late.md)
- [row-outlives-failed-unlock](row-outlives-failed-unlock.md)
- [ruined-origin-and-killed-creator-block-backup](ruined-origin-and-killed-creator-block-backup.md)
- [run-n-hangs-on-frozen-state-folder](run-n-hangs-on-frozen-state-folder.md)
- [sandboxed-client-behind-relay-never-reconnects](sandboxed-client-behind-relay-never-reconnects.md)
- [scattered-reader-deposes-every-leader](scattered-reader-deposes-every-leader.md)
- [second-cluster-from-template-refuses-client](second-cluster-from-template-refuses-client.md)
- [second-move-ends-rejoin-for-good](second-move-ends-rejoin-for-good.md)
- [second-range-level-stored-as-nulls](second-range-level-stored-as-nulls.md)
- [second-table-opened-in-outage-is-not-fenced](second-table-opened-in-outage-is-not-fenced.md)
- [second-tables-guard-deadlocks-process](second-tables-guard-deadlocks-process.md)
- [second-tables-guard-row-outlives-unlock](second-tables-guard-row-outlives-unlock.md)
- [second-tables-guard-stops-expiry](second-tables-guard-stops-expiry.md)
- [seldom-locker-keeps-lock-through-outage](seldom-locker-keeps-lock-through-outage.md)
- [sender-keeps-to-a-lifted-limit](sender-keeps-to-a-lifted-limit.md)
- [series-of-structs-loses-its-index](series-of-structs-loses-its-index.md)
- [served-region-never-gets-steward](served-region-never-gets-steward.md)
- [server-confirms-into-deleted-file](server-confirms-into-deleted-file.md)
- [session-work-outlives-killed-run](session-work-outlives-killed-run.md)
- [set-aside-folder-lowers-epochs](set-aside-folder-lowers-epochs.md)
- [settle-calls-restored-stewards-row-corrupt](settle-calls-restored-stewards-row-corrupt.md)
- [settle-confirms-append-that-restore-took-out](settle-confirms-append-that-restore-took-out.md)
- [settle-confirms-lost-row-after-truncation](settle-confirms-lost-row-after-truncation.md)
- [settle-confirms-row-of-abandoned-batch](settle-confirms-row-of-abandoned-batch.md)
- [settle-confirms-row-that-restore-left-damaged](settle-confirms-row-that-restore-left-damaged.md)
- [shared-file-lists-var-tmp-for-ever](shared-file-lists-var-tmp-for-ever.md)
- [short-terms-send-no-errand](short-terms-send-no-errand.md)
- [sigcont-runs-frozen-job-beside-next-owner](sigcont-runs-frozen-job-beside-next-owner.md)
- [signal-fails-source-opening](signal-fails-source-opening.md)
- [silent-callers-strand-relayed-rows](silent-callers-strand-relayed-rows.md)
- [slow-callers-pass-the-lead-around](slow-callers-pass-the-lead-around.md)
- [slow-repairer-fenced-in-outage](slow-repairer-fenced-in-outage.md)
- [slow-timekeepers-date-skips-rows](slow-timekeepers-date-skips-rows.md)
- [small-block-makes-restore-take-synced-append](small-block-makes-restore-take-synced-append.md)
- [small-stack-crashes-over-tls](small-stack-crashes-over-tls.md)
- [source-skips-row-that-timed-out](source-skips-row-that-timed-out.md)
- [sourced-column-stays-over-limit](sourced-column-stays-over-limit.md)
- [sparse-added-column-jams-kept-dataset](sparse-added-column-jams-kept-dataset.md)
- [stale-stripe-restored-by-path-drops-rows](stale-stripe-restored-by-path-drops-rows.md)
- [stale-url-keeps-pledged-mirrors-down](stale-url-keeps-pledged-mirrors-down.md)
- [stalling-follower-keeps-leaders-piled](stalling-follower-keeps-leaders-piled.md)
- [stalling-leader-keeps-lead-for-ever](stalling-leader-keeps-lead-for-ever.md)
- [stalling-leader-of-busy-stripe-keeps-lead](stalling-leader-of-busy-stripe-keeps-lead.md)
- [status-takes-stranger-for-dead-mirror](status-takes-stranger-for-dead-mirror.md)
- [status-takes-stray-mirror-for-region](status-takes-stray-mirror-for-region.md)
- [status-vouches-for-mark-with-no-inode](status-vouches-for-mark-with-no-inode.md)
- [status-vouches-for-unwritten-second-mark](status-vouches-for-unwritten-second-mark.md)
- [status-waits-twice-for-dead-mirrors](status-waits-twice-for-dead-mirrors.md)
- [steady-rows-starve-distant-follower](steady-rows-starve-distant-follower.md)
- [steward-cannot-map-large-region](steward-cannot-map-large-region.md)
- [steward-drops-part-of-newest-submission](steward-drops-part-of-newest-submission.md)
- [steward-drops-rows-within-limit](steward-drops-rows-within-limit.md)
- [steward-memory-grows-after-stall](steward-memory-grows-after-stall.md)
- [stop-cancels-holders-last-write](stop-cancels-holders-last-write.md)
- [stop-gives-timeout-beside-an-unlock](stop-gives-timeout-beside-an-unlock.md)
- [stop-never-ends-followers-aio-read](stop-never-ends-followers-aio-read.md)
- [stopped-mirrors-claim-a-restore](stopped-mirrors-claim-a-restore.md)
- [stopping-mirrors-pass-the-lead-around](stopping-mirrors-pass-the-lead-around.md)
- [stranger-fills-servers-memory](stranger-fills-servers-memory.md)
- [stranger-on-dead-mirrors-port-takes-writes](stranger-on-dead-mirrors-port-takes-writes.md)
- [submit-all-deadlocks-guard-again](submit-all-deadlocks-guard-again.md)
- [submit-all-deadlocks-with-other-peers-guard](submit-all-deadlocks-with-other-peers-guard.md)
- [submit-all-still-deadlocks-if-first-column-is-busy](submit-all-still-deadlocks-if-first-column-is-busy.md)
- [successor-skips-borrower](successor-skips-borrower.md)
- [sudo-work-runs-beside-next-owner](sudo-work-runs-beside-next-owner.md)
- [swarms-steward-leaves-before-its-first-pass](swarms-steward-leaves-before-its-first-pass.md)
- [sweep-waits-for-state-folder](sweep-waits-for-state-folder.md)
- [thread-appends-after-its-leader-is-deposed](thread-appends-after-its-leader-is-deposed.md)
- [thread-shortage-strands-submitted-row](thread-shortage-strands-submitted-row.md)
- [three-moves-strand-idle-reader](three-moves-strand-idle-reader.md)
- [throttled-leader-keeps-its-lead](throttled-leader-keeps-its-lead.md)
- [time-namespace-ends-hold-early](time-namespace-ends-hold-early.md)
- [timed-out-batch-keeps-datasets-lock](timed-out-batch-keeps-datasets-lock.md)
- [timed-out-opening-closes-running-source](timed-out-opening-closes-running-source.md)
- [timed-out-opening-creates-source](timed-out-opening-creates-source.md)
- [top-loses-mirrors-that-all-moved](top-loses-mirrors-that-all-moved.md)
- [trial-restore-accuses-latest-copy](trial-restore-accuses-latest-copy.md)
- [truncation-erases-dead-truncators-rows-in-one-hold](truncation-erases-dead-truncators-rows-in-one-hold.md)
- [tuple-goes-to-anothers-added-column](tuple-goes-to-anothers-added-column.md)
- [two-heap-trimmers-crash-a-server](two-heap-trimmers-crash-a-server.md)
- [two-moves-leave-leader-without-steward](two-moves-leave-leader-without-steward.md)
- [two-moves-strand-running-peers](two-moves-strand-running-peers.md)
- [two-pauses-drop-submitted-row](two-pauses-drop-submitted-row.md)
- [unfilled-old-machine-ousts-moved-mirror](unfilled-old-machine-ousts-moved-mirror.md)
- [unloaded-plug-in-crashes-exit](unloaded-plug-in-crashes-exit.md)
- [unlock-deadlocks-with-loss-callback](unlock-deadlocks-with-loss-callback.md)
- [unlock-forgets-append-that-times-out-meanwhile](unlock-forgets-append-that-times-out-meanwhile.md)
- [unlock-keeps-lock-beside-silent-stripe](unlock-keeps-lock-beside-silent-stripe.md)
- [unlock-leaves-tied-rows-for-flushing-callback](unlock-leaves-tied-rows-for-flushing-callback.md)
- [unlock-waits-for-second-tables-finished-calls](unlock-waits-for-second-tables-finished-calls.md)
- [unlocked-backup-ignores-its-wait](unlocked-backup-ignores-its-wait.md)
- [unoptimised-command-crashes-after-append](unoptimised-command-crashes-after-append.md)
- [unreachable-mirror-takes-and-keeps-the-lead](unreachable-mirror-takes-and-keeps-the-lead.md)
- [unsettled-stripe-keeps-changes-domain-locked](unsettled-stripe-keeps-changes-domain-locked.md)
- [unused-added-column-swells-later-ones](unused-added-column-swells-later-ones.md)
- [unused-stripe-serves-among-used-ones](unused-stripe-serves-among-used-ones.md)
- [upgrade-takes-room-of-free-domains](upgrade-takes-room-of-free-domains.md)
- [upgraded-dataset-reads-garbage-in-added-column](upgraded-dataset-reads-garbage-in-added-column.md)
- [watchers-unlock-frees-leader-task](watchers-unlock-frees-leader-task.md)
- [wide-backlog-is-read-row-by-row](wide-backlog-is-read-row-by-row.md)
- [write-fails-behind-unlock-behind-growth](write-fails-behind-unlock-behind-growth.md)
- [write-hangs-beside-second-guard](write-hangs-beside-second-guard.md)
- [zeroed-limits-go-unnoticed](zeroed-limits-go-unnoticed.md)
