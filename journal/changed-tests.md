# Were any tests made weaker since 354f4fdc?

Format 4 came with rules that changed on purpose, and about 150 files of tests, searches, checkers and models changed with them. A model that wrote none of those changes read each
modification and deletion in `tests/`, `sim/`, `audit/`, `bench/check` and `spec/`. No person has reviewed them. A verdict comes from reading, unless a trial is named.

## Weakened, and mended

| Test | What it had lost | Now |
|---|---|---|
| The fault search | Its appends and submits became independent, and its leaders' rows are tied. So no search checked the process's fence. With the fence switched off, or blind to a dead guard, 60 runs each of the mixes `all` and `leaders` passed | The new mix `helpers` gives untied rows under a guard, and requires that none lands after the guard's domain has moved on. It catches those two removals at seeds 2 and 16, and 600 runs pass. The other mixes are unchanged |
| Tests of a restore's epochs in `test_restart.py`, `test_old_copies.py` and `test_marks.py` | **Nobody had edited these assertions.** They asked for an epoch above the lost ones, which the clock's floor now gives by itself. With the restore's margin removed, all 46 tests of the first two files passed, though three of `restore_tests` failed | They require a rise of 2^32, and fail without the margin |
| `test_fence_model.py` | It compared sorted rows, so it ignored their order. It had also dropped callbacks and their handlers | It checks each table's order, and has both again |
| `Fences.NothingChangesThroughANewGuard` | It counted the rows that were left, and did not read them | It reads them, and the plain bytes and the size too |
| `Callers.*` (removed) | Nothing moved a guard between threads any more. Their other cases are replaced, or tested the old rule | `Fences.AGuardFencesWhoeverMovesItAndWhenever` |
| `FromVersion1.UpgradeHidesFlippedBit` | Its scene became kinder, with zeros in unused pages | It runs both scenes. With garbage, only those pages may be named as a loss |
| `test_second_return_to_backup_refused[served]` | `--above` was given the latest epoch, which is the answer | It is given the backup's, so the note must supply the rest |
| `test_a_backup_has_the_rows_and_bytes` | It gave `--above` by path too | Only through a URL |
| The audit's `power-loss` drill | A restore with no loss ran to its end before any was killed | The kills come first |
| `test_old_restore_closes_upgraded_region` | It said nothing of an old restore before the migration | It requires the refusal |

The mix `helpers` failed at first on order, not on the fence. A bound append may pass the rows at or behind another thread's `submit_all`, as [the manual](../docs/choosing.md) says. The book allows that
for those appends alone, and only while such a submission has no known outcome.

## Weaker, for a sound reason

| Test | Reason |
|---|---|
| Bystanders' rows that became independent: `Bystanders.*`, `Ties.*`, `test_aio_guard_fails_other_tasks`, the `other` fixtures, `Served::table()` | The process is the owner now. The refusal of plain rows has its own tests |
| `test_deposed_blocks_tasks_outlive_fence`, `test_a_handlers_row_outlasts...[in a with]` | By that rule, holding the lost domain again frees its tasks, and an unlock frees a queued row |
| `test_connection_fenced_for_good_by_flow_control` | **A bug that had been fixed is back,** and the test now requires it. The fix was the patch of `create_task`. It is a visible refusal, and the README lists it |
| The audit's clients wait out dead guards | A live guard can now be refused for another thread's dead one. So the audit cannot see a false refusal that ends before a guard's first recorded call. Its judges are unchanged. Its only bound rows come from the holder's own thread |
| `grant_after` in place of `epoch + 1` | Epochs skip at a start. It still requires that the stored epoch is exactly the last, and that the grant is clean and far below a restore's. It allows any skip under 2^32, and `clock_floor_test.cpp` covers the size |
| Tests of `run` that skip where no cgroup can be made | Recovery then needs an operator, which other tests check. They ran here. `kill_both` in `test_run_faults.py` asks the job, not the machine, so it would skip if `run` stopped making cgroups. `test_job_proofs.py` would then fail |
| `test_run_outlives_lock_in_other_group`, the removed test of timer slack | The first now needs `revoke`, and also forbids a grant before it. The slack is gone |
| `FileIdentity.OneOfALaterVersionIsRaised...` | A reader's lock may no longer stop an upgrade. A restore is still refused beside it |
| Former expected failures: `OldStripe`, `LostFirstStripe`, `test_machine_snapshot_repeats_epochs` | They asked for data or a refusal that no evidence allows. They now require a foreseen loss with no byte changed, or higher epochs |

## As strict

| Change | Why |
|---|---|
| `--accept-loss` | Every restore used to behave so. These tests keep their checks of the data, and many first require the refusal. None says that nothing else was lost, nor did it before. All that lack the option now fail on any loss |
| The other uses of `--above` | A backup through a URL now needs it. They give the backup's own epoch, or still check the same by path without it |
| The inspection's lists | `StartName` is an integer and `WaitEnd` an enumeration. The stream's and the ticket's virtual methods are inspected too, and a batch's spans are its own buffers. `note_migrated` returns nothing. `src/wire` still counts as a back end |
| `fill_at_once` waits 5 ms | The assertions still require the refusal, and that the other change landed |
| The founding tests | They require that all wait, and after the operator's step the same rows and epochs. Copies with one last write must still found by themselves |
| `spec/` | Without `OFFICE` each new condition is true. `say_not_outside` has one more choice, and keeps the old |
| `bench/check` | It has one more check, and otherwise closes columns in parallel and sends accounts as bytes |
| The removals' new arguments | Only one excuses a removal that `catches.json` listed as caught, and that was [already a survivor](long-runs-format-3.md) |
| The rest | Renames, further formats and cases, and state folders of their own |

## Still not checked

No search under random faults has a second `Table` or a bound dataset. `SecondTable.*` pauses a row at every step, and the fence's model has a second table but only revocations.
Other tests that ask only for a higher epoch after a restore, the audit's among them, can also be satisfied by the clock.

## The changes that came with stewards

A model that wrote none of them read each modification and deletion since 5903779f in `tests/`, `sim/`, `audit/` and `spec/`. The largest loss was in tests that **nobody had edited**. Once stewards were the default, rows that had been
meant for a pair mailbox went to an office, and `offered` counts both. A run of `submit_tests` and `leader_tests` that printed which path each test took found those tests.

| Test | What it had lost | Now |
|---|---|---|
| `PathConformance.*/MailboxesThroughAServer` | It went over to an office after a few rows, and still passed | Its world has no seats for stewards |
| The search's mix `offers` | The same, in each run that takes a network's paths | It is unchanged, since it now tests the change of path. The new mix `mailboxes` has no stewards. Its 130 runs sent 22,427 parcels, and pass |
| `test_paused_appender_blocks_backup` | It waited for a serving peer, which never came | It has a region too small for an office, and a second scene with a paused steward |
| `Tries.*` | The paused holder was a steward, which the try rightly revokes | Both holders are tried. The peer's assertion is the old one |
| The monitor of discipline | An office's lines had been "data", which must land before a record. They got kinds of their own with no such order, and no test there ran a steward | Slots, journals and seals have orders, and `DisciplineOfOffices.*` runs them. It found no breach, and catches a journal that overtakes its rows or a seal its records |
| `DatasetRestore.*` | It took the next row's number from the log, and so stopped looking at `bounds()` | A reader that starts at that end must get exactly the new rows |
| The office model's searches | Their list was lost in a rebase, and named steps that the model no longer has | Restored. All 53 pass |

| Weaker, for a reason | Reason |
|---|---|
| The office model has no reader, and no count of deaths | The design has neither. A seal now asserts that the record shows the row, and an owner that no steward's death dirtied the column |
| Its searches have smaller bounds: none in the suite has a call, a death, a repair and two terms together. Progress may take one more repair | Taking a column is now several steps. Separate searches have a death with a repair, and a death with two terms. The office lets go, and then a waiter repairs |
| The checker takes a look at a delegated record for progress, as it does a serving one | The row then goes to the office. A peer that only ever looked would fail the search's check of progress, but not this bound |
| A relaxed run may be answered from an earlier entry | That is its definition. It must still show the stripe as it was at that entry |
| The search excuses the revocation of any life that begins during a close | Such a life leaves too, and its own request may be lost |
| A process counts as swept only once every life that it won is, and not only those that opened a lock | The old rule [accused a sound commit](bugs/checker-missed-a-life.md) |
| Two tests of a dead address give `join_timeout = 3s` | An open now tries for its whole timeout |

`Restore.ShutsOutAPeerThatWasStillConnected` is stricter. It had required a revocation that was too low to end a peer's life, which was the bug.

A further model read those changes, and found them sound. It made two of its own. `StewardsOnMemory.*` has longer loads and pauses, since stewards now come later.
The test of a copy that format 2 restored expected the very next epoch. It failed once with a skip of 110. By reading, another test had cleared away the mark in memory while the folder was moved, which counts as a new start. It now swaps the folders in one step, and its assertion is unchanged. Another reader had found a first version of each change weaker.

These are still not checked.

- The search does not ask whether a steward's revocation was needed, as it does for a peer's. Only a real run found healthy stewards being revoked.
- Every run of the mirrors' search now has relaxed traffic. This review did not repeat `remove_rules.py`, which would show whether that hides a rule.
- Tests on real processes that submit through a server were not traced, and most will now use an office. On real sockets the pair mailboxes have few tests left.
- `PausedSweeperReclaimsLateThoughItNeverBegan` passes by its seed. Of 100 seeds, 15 missed its 250 ms at 5903779f (up to 274 ms), and 7 do now (up to 263 ms). So a round trip of 14 ms is already too long for that promise.

## The changes that came with sources, retention and pledges

A model that wrote none of them read each modification and deletion since 74e361d6 in `tests/`, `sim/`, `audit/`, `bench/check` and `spec/`. No test was removed. Two checks had become weaker, and are mended.

| Test | What it had lost | Now |
|---|---|---|
| The search's judge of errors | It excused `source_closed` for every row and every flush, in every mix. A plain row that was refused along with a source's would have passed | Only a source's own rows have that excuse, and a flush only where there are sources |
| The inspection of machine code | **Nobody had edited its list of layers,** so it did not look at sources or retention | It does, and they pass |

| Weaker, for a reason | Reason |
|---|---|
| The load in `Mirrors.*` made its second table independent | An append that had to ask another table's guard gave `unavailable` after 2 s of silence, even with no deadline. That failed one run in 20, at 74e361d6 too. The workload had changed and the library had not, so the change is undone, and [the library is fixed](bugs/bound-append-gives-up.md) |
| `OfficeSpace.*` allows 3/32 of a stripe's data | The extent now has the annexes too. The offices alone still have their 1/32 |
| The benchmark with `--retain` | Once a column has dropped rows unread, its digests cannot match. It then checks only the rows' bytes and order, and each writer's last row. It counts none as verified. Runs without the option are judged as before |
| `test_another_type_is_refused_by_name` | Dictionaries and views of strings are now accepted. It asks for a dictionary of times and a view of lists instead |

| As strict | Why |
|---|---|
| `Bystanders.AServingHolderEndsTheGrant...` | It tries ten phases, and fails unless one gives the old scene. There the unlock has its old timing. The other phases that reach the cut must unlock too |
| `Standby.WakesAtOnceForAStop` | Its 5 ms had included closing the table, which it never meant to time. The waking alone now has 3 ms |
| `Mirrors.WaitForAnAbsentOne...` | The scene now prevents a pledge, and the assertions are the same. A new test covers the restart with one |
| `Crashes.*` | The client hangs up at a redirect, as a real one does. It still sends each unanswered run again, and every answer and byte is compared |
| `GuardedSender.HasATrueReceipt...` | On memory the caller now sends, so the pause is aimed there. It still fails if no pause comes |
| `LongLog.*` | The carries now end the file. The last stripe's log must end where the areas do, which says the same |
| The inspection's lists | `in_bulk` returns a `Fabric`, and `malloc` is what the compiler makes of `realloc`, which was allowed |
| The search's backups | Half of them unlock columns early, so each way gets half of the runs. The judge is the same, and also checks sources |
| `bench/check`'s accounts | The sender now picks each auditor's columns, by the function that the auditor uses |
| `spec/mirror.pml` | Without `PLEDGES` each new condition is true, and no new step can run |
| Two new argued removals | A source's record and an unlock do each fence first, and an opening is read when it is checked |
| The rest | New cases, new arguments, and moved helpers |

The reviewer changed one checker itself, so this has had no second reader. The search excused a life that began during a close, but only once the close had returned. In `swarm/offers/204/2/1000` a timeout
struck the close's last write, and the life ended itself a moment sooner. The real client gives such a timeout only after 2 s of silence, and ending the life is then right. Sparing a close from timeouts would have
made the simulator kinder. So the excuse now also covers a life that ends itself during a close. A revocation by another peer still fails the run.

It also changed three scenes, and none of their assertions but a count. `ClockFloor.*` restarts the leader along with two mirrors, since the third now won the first failover and led through the second restart.
The test of the hottest domain has a larger region, since 200 MiB no longer fit beside the annexes in 256. The benchmark replays 13 traces, where it had 8.

A further model read those changes, and found them sound. It made two of its own. `StewardsOnMemory.*` has longer loads and pauses, since stewards now come later.
The test of a copy that format 2 restored expected the very next epoch. It failed once with a skip of 110. By reading, another test had cleared away the mark in memory while the folder was moved, which counts as a new start. It now expects the stored epoch to be unchanged, and the next to be above it by less than a restore's margin.

These are still not checked.

- The mix `sources` does without the rule for patient visitors. A row that an office decides, or that ends with its source, resets the library's count of missed grants and not the checker's.
- A run with `--retain` cannot see one row missing from among those that are kept. The mix `retention` can.
- Peers on memory now start stewards when they fall behind. This review did not trace which unedited tests took the mailboxes before and take an office now.
- The inspection has never covered `src/steward`. In a trial all of it passed but `standby.cpp`, which calls `syscall` and `sched_yield`.
