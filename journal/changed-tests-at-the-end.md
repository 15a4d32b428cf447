# Changed tests at the end

A test that is itself wrong may be replaced only with one as strict, and somebody else must check that. So a model that wrote none of it read every change from f7608145 to e26cbe99 to an existing test, fixture, checker or time limit.
It also read the new tests, every promise that became narrower, every row that left the README's known issues, and the State of each bug's file that changed. It only read. It built nothing and ran nothing, and it read few of the fixes themselves.

It found eleven things wrong. The last column says what each needs.
No simulator rule, audit, specification, script, seed or list of skips changed. Every test that the README's known issues name exists. No line that was added outside the journal is a diary, or names a machine's path.

## What was wrong

| Change | What was wrong | What it needs |
|---|---|---|
| `test_other_host_takes_over_from_stopped_keeper`, in "Kill a command whose keeper a debugger holds" | It required the command to be gone when another host got the lock. It now has no other host, and gives the command 20 s on a lease of 3. So a kill long after the takeover passes. The old body went to a test that traces the reaper too, and no test has the scene that was fixed | The old scene, with only the keeper traced and no mark |
| `test_damaged_revocation_keeps_dead_holders_lock_on_direct`, in "Mend damaged revocations on direct..." | It made one call of 5 s. It now repeats the call for 60 s, and passes over any error. Its twin on the shim still makes one call. Three kinds of damage for one is stricter | One limit of 5 s, with only `corrupt` tried again. The manual should say that a lock gives `corrupt` meanwhile |
| The cells `c back_up` and `python Table`, in "Withstand one failed small allocation in most calls" | They were strict expected failures, and now may pass or fail. So nothing fails if the backup's fix is undone. The same goes for the fixes of `c receipts_take` and `asyncio lock`. Three other cells must now pass, which is stricter | Cells that must pass, or the journal's plain word that these fixes have no test |
| `test_held_snapshots_end_stops_event_loop_at_a_silent_server` is deleted, in "Bound an event loop's wait for the end of a hold" | Its simulated successor has a tighter limit, 15 ms for 50, and needs no luck. But it sets `ForAnEventLoop` itself. The old test took its hold through `fablock.aio`, which is where the promise is made | A test through `fablock.aio`. Until then the journal's admission stands |
| The row of an evenly spaced index left, in "Compare a reader's batches with their part of an index" | The row had two cases, and only that of several batches is fixed. A cut table's index is still left out unchecked, and a new test requires that. The reason is fair, since pyarrow drops that index too. But only the journal says so | A sentence in `docs/datasets.md`, or a narrower row |
| The row of an abandoned draft became that of a dead writer, in "Look past a column's tail at each grant on a disk" | The journal says that a draft still comes back if a truncation has zeroed it, and that a domain with plain bytes is left alone. The README has neither, and the changelog says that drafts no longer come back | Those cases in the row, and a narrower changelog |
| Three files say "fixed", and end with a wrong answer or a loss that has no row and no test | `format-spares-older-releases-command`: behind a damaged header, `init --force` spares the commands that `docs/run.md` says it kills. `second-return-to-backup-is-undone`: a given-up file that is put back can outrank the new stripe. `restored-copy-kills-originals-command`: a restore that is killed leaves the old state. All three are from reading | "Partly fixed", and a row or a place among the leads |
| Two files say "fixed", though the README lists them | They are `disk-snapshot-passes-for-another-user` and `recreated-file-runs-two-commands`. Each has an expected failure. Those States are older than this change | "Partly fixed" |
| `senders-queue-for-full-column` says "fixed" | Senders of a full dataset still queue for its lock, and the README has no row for that. The fix has no quiet run of the case that showed the bug | "Partly fixed", and a row |
| Open bugs that have no test | Two finds of the search stand only at the end of `torn-slot-of-unnoticed-death-blocks-reclaim`, with no row. Four rows name a test that lacks one of their cases: a steward or a last hold after a page went back, an oversized dictionary at a silent server, a signal in an `append_all`, and a reclaim on `direct` behind a packing. `append-says-absent-row-may-commit` is fixed with no test, and says so | Rows for the two finds, and expected failures |
| `journal/bugs/README.md` | It lists none of the 30 new files | Their links |

## What was mended

The old scene of the stopped keeper is back, as an expected failure that may pass, since it rests on a clock. The test of a damaged revocation has 5 s again, and tries again only after `corrupt`. The manual's three sentences, the changelog, the six States and the index are mended.
The held snapshot still has no test through `fablock.aio`, since only a time could tell. What is known only from reading stands among [the leads](plan-of-format-5.md#leads-that-nobody-has-run). The bugs' own files say which of the other missing tests were added.

## Laxer, but right

| Change | What allows it |
|---|---|
| `UnwrittenPages.LogsNextLapOvertakesItsBlock` lost its check of rows, in "Sync a packing before its log is reused" | It put back blocks whatever had been synced, so no fix could pass. Its check of names stays. `PowerLoss.LogsNextLapOvertakesItsBlock` requires all ten rows, and not just the first, after 200 losses on a disk that heeds syncs |
| `test_power_loss_brings_back_abandoned_draft` is deleted | It hid its frame from the next writer, which a real draft does not. The three `PowerLossAfterADraft` tests have real drafts, and forbid the wrong row itself. None of them runs on real processes |
| `test_asyncio_holder_waits_for_itself` waits 60 s for its hidden stack, and not 5 | The short wait is only for open bugs. The other ways always had 60 s, and a hang still fails |
| `JointLocks.SubmitAllDeadlocksLockAll` gives its lockers 100 s to end, and not 10 | That is only the clearing up, which a scene with holds of 12 s shares. The seed, the hosts, the 30 s and the 15 grants are the same. It gains servers and a limit on idle time |
| `trust_the_record` in `bench/controls.cpp` also turns off the look at each grant | Only the two controls with no sound lock call it, and they must get as far as breaking the benchmark's own check |
| `tests/times.json` gives `test_older_records` and `test_recreated_files` 14 s for 7 | Both gained cases. [These times](../docs/testing.md) only tell a hang |

## As strict, or stricter

| Change | Why |
|---|---|
| `test_second_return_to_backup_is_undone_by_a_clock_that_is_behind` | It took either a refusal or the right rows. It now requires both in turn |
| `test_restore_of_refused_file_spares_command` gives its job a state folder of its own | The server's marks are lost as before, and the check is the same |
| `test_a_keeper_under_a_debugger_has_its_command_killed_by_the_revoker` traces the reaper too | Otherwise the reaper's new kill would pass it for the revoker |
| `LeavingTheQueue.AppendThatIsNotServedIsPassedMoreThanNTimes` | At 120 ms its pauses are still multiples of 70 ms, and its limit is the same. Holds of 30 ms are new, and those of 0.5 ms are an expected failure |
| `LateSteward.GuardedAppendAfterAStewardLosesItsTurn` | It makes five calls for one. The shared column is a new expected failure |
| `LateSteward.BriefLocksStillMissDeadLeader`, `test_restored_copy_kills_originals_command`, `test_killed_jobs_row_lands_under_a_program`, `test_appends_confirmed_into_deleted_file`, `test_backup_drops_rows_past_old_record` and `test_evenly_spaced_index_vanishes_from_part_of_a_table` | Each lost its mark, and kept its scene and its checks. Some gained a case |
| `test_check_passes_page_that_went_back`, `test_power_loss_brings_back_dead_writers_row`, `test_own_thread_aborts_on_memory_shortage` and `test_a_stack_that_an_older_task_will_end_has_nobody_refused` | They only gained cases |
| `BusyStripe`, `WatchedPool`, `outlives_a_seat` and `clear_mark_of_use` | Their defaults give the old scenes. Sixteen columns still have 16 MiB each |
| Two more `JointLocks` tests moved to a file of their own | They are unchanged |

## New tests

None asserts nothing. Most of those with a tight time run in the simulator.

| Test | Remark |
|---|---|
| `test_signal_fails_source_opening` | It never checks that a signal was sent. A pause of 2 s in the test itself, while the link is cut, could give the bug's own error |
| `test_killed_jobs_row_lands_under_a_program` | It must now pass, and a killed `run` waits only 5 s for the row. That takes about 1 s, so only a stall of seconds fails it |
| `test_restarted_container_notices_writes_between_two_visits` | It waits up to 60 s for the mark. So nothing checks the README's "some milliseconds" |
| `test_damaged_revocation_of_an_idle_host_keeps_dead_holders_lock` | Its expected failure is not strict, though the bug needs no luck |
| `ThreadList.EndingThreadHidesLeadersHelper` | It needs luck to fail without its fix, as its journal says |
| The three overloads that had no test | Each shows only a part of its row, as their journal says |

## Narrower promises

| Page | Change | Verdict |
|---|---|---|
| `docs/leaders.md` | A commit or growth that unlocks in doubt drops the callback of `on_loss` | The page was changed to fit an open bug. The README lists it and it has an expected failure, so nothing is hidden. The sentence must go with the fix |
| `docs/python.md` | A row keeps its place at a signal, unless it has `under` or is an `append_all`'s | The exception is an open bug too, and is listed |
| `docs/restore.md` | Peers write the second mark "a moment later", where it was every second | The program is faster, but the page now gives no bound |
| `docs/leaders.md` | The thread that locked a guard is refused if another drops it | Right. It is a fix's recorded cost |
| `docs/membership.md` | A brief `lock` may wait for its own sweeper | Right. It is a fix's recorded cost |
| `docs/mirrors.md` | A restored file waits beside a stripe that was restored later | Right. It is a refusal, and loses nothing |
| `docs/datasets.md` | A packing waits for the disk | Right. It is a fix's recorded cost, and the README lists it |
| `docs/columns.md` | `settle` can fail with `corrupt` after a restore | Right. It gave a wrong answer there |
| `docs/pipeline.md` | The example cannot get back a log that was emptied in place | Right. Those bytes are gone |
| `docs/operating.md` | Only subcommands that list or describe something take `--json` | The page was changed to fit the program. No guarantee rests on it |
