# Changed tests in stage 4

A test that is itself wrong may be replaced only with one as strict, and somebody else must check that. So a model that wrote none of it read every change since 0e82f838 to an existing test, fixture, checker or time limit.
It also read every promise that became narrower, and every row that left the README's known issues. It only read. It built nothing and ran nothing.

It found six things wrong. Five were mended, and it read the mends. One is open.
No simulator rule, seed or list of skips changed.

## What was wrong

| Change | What was wrong | Now |
|---|---|---|
| The audit's `repeats_a_loss`, in "Let the audit judge a late flush by the row that it reports" | One lost row excused every later flush of its process | Mended in "Let a lost row excuse one flush of each thread, and one thread seek an ambush" |
| The audit's client, in "Let the audit's client seek out an ambush that has been ordered" | All its threads left their usual work. So the stop seldom met a plain hold or a burst | Mended in the same commit. Only one thread seeks |
| The row of an oversized dictionary left, in "Refuse an oversized categorical before it is all expanded" | A silent server still lifted the limit | Fixed, with a test, in "Keep the limit on a batch's expansion while its server is silent..." |
| The row of a deleted or replaced file left, in "Confirm nothing into a deleted file" | A file that keeps a name still takes rows for 250 ms | A narrower row is back, with an expected failure |
| `docs/python.md`, in "Let an event loop end a held snapshot without waiting for a busy lock" | The promise got weaker. The stall at a silent server had no row and no test | It has both, in "List what still stops an event loop at a silent server". That test has no ceiling |
| "Take the fix of brief locks out again" | One of CI's seeds found a late reclaim behind a second death. Taking the other fix out hides it | **Open.** The README lists it, and its journal says that it has no test |

## Laxer, but right

| Change | What allows it |
|---|---|
| The audit tells a fenced change from a guard's death, in "Let the audit tell a fenced change from the end of a life" | [Fences](../docs/leaders.md#fences). A silent server can cost one guard, and that refuses changes through another. The excuse needs such a loss. A guard that only fails afterwards still counts as dead |
| A late flush is judged by its row, as mended | [Flushing](../docs/submit.md#flushing). A flush reports any loss since its thread's last one. The row's own cause is still judged |
| One thread seeks an ambush, as mended | The old client could fail to deliver the fault. No check or limit changed |
| `test_append_behind_submit_ends_unknown` is deleted with its row, in "Give the open bugs that had no test an expected failure" | [Stewards](../docs/stewards.md) already said that an append ends as `unknown` if a steward has its row at the deadline. `LateSteward.AppendBehindSubmitEndsUnknown` allows none behind a held lock, where the old test allowed two. No test of it runs on real processes now |
| `test_a_lock_on_a_file_of_format_3_may_be_an_old_peers`, in "Restore an earlier format beside a reader's lock" | Its stand-in was a mere reader, who [must not hold off a restore](../docs/fabric.md#locks-that-readers-take). It now opens the file as a peer does, and checks the label too |
| `test_appends_confirmed_into_deleted_file` also accepts `BadRegion` | [The manual](../docs/fabric.md) gives that error for a deleted file. A confirmed row still fails the test |
| The mirrored rig waits for a leader, in "Make two fixtures wait for events, and not for seconds" | That is set-up. [An opener may give up after 3 s](../docs/word-server.md), and no assertion changed |
| The interleaver says that it makes progress, in the same commit | A real server says so too. The slowness was the fixture's own, and the pieces are cut as before |
| `appending` in `test_sizes.py`, in "Append the large region's rows in five commands" | It has no fault, and its minute is only there to catch a hang. The rows and the checks are the same. One command now gets 4,000 lines, not 20,000 |
| `tests/times.json` gives `test_blocked_backups` 60 s for 45, and `test_readers_and_servers` 37 for 20 | Both gained cases. [These times](../docs/testing.md) only tell a hang |

## As strict, or stricter

| Change | Why |
|---|---|
| The table of calls, in "Run each cell of the table of calls in a process of its own" | The cells, limits and checks are the same, and eight still run at once. CI now counts four processors for each module |
| `Life.ThatHasNotBegunYetMakesATryBusy`, in "Hold a rejoin at a mark in the test of a try that meets it" | The rejoin is now held for certain, where a paused neighbour held it only briefly. The four checks are the same |
| `CSource.*` and `test_released*.py`, in "Share two tests' set-up..." | Only set-up moved |
| `KilledSubmitterDropsKeptRows` and `KilledServingHolderDropsKeptRows`, in "Keep a backlog to the spare room of a tight column" | They keep their bound of 7/8. Only the new cases with no spare room have 6/8 |
| `test_restore_halves_row_past_truncated_column`, `test_second_return_to_backup_is_undone` and `test_two_mirrors_that_go_back_together_are_refused_by_a_new_client` | Their scenes moved into shared functions, unchanged |
| `PowerLossHalvesRowForTwoColumns` | It requires one more name |
| `JointLocks.SubmitAllDeadlocksLockAll` | It gained a ceiling |
| `BusyStripe`, the `Writer` of `TransactionCrash`, and `join_as_sender` | Two gained an option that is off by default. The third only moved |
| One key of `catches.json` | It follows a changed line, and has the same catcher |
| The tests of the rows below | Those that were expected failures must now pass |

## Rows that left the known issues

| Row | Test | Is it gone? |
|---|---|---|
| A backlog empties a tight column | `KilledSubmitterEmptiesTightColumn` | Yes. With no spare room a death still costs one drop, as a single write's does |
| `status` shows another region's mirrors | `test_status_takes_stray_mirror_for_region` | Yes |
| Threads give their domains back 2 s apart | `test_change_across_stripes_keeps_locks_in_outage` | Yes |
| A damaged root or catalogue lock blocks backups | `test_flipped_catalogue_lock_blocks_backups` | Yes. The test now also restores the backup |
| A ruined origin blocks backups | `test_old_death_and_ruined_origin_block_backups` | Yes. The row's other half stays, with its own test |
| A refused restore shuts the servers | `test_refused_live_restore_revokes_peers` | Yes |
| A killed migrator loses revocations | `KilledMigrator.LosesUncountedRevocations` | Nearly. A narrower row came later, with its test |
| A revoked `keep` says `corrupt` | `RetainedDatasets.RevokedKeepSaysCorrupt` | Yes |
| A reader blocks the restore of an earlier format | `test_readers_lock_blocks_restore_of_an_earlier_format` | Partly, and the row says what is left |
| An operator kills the job of a copied seat | `test_revoke_of_a_copied_seat_kills_the_job` | Partly, and the row says what is left |

The rows of the dictionary, the deleted file and the append behind a submit are above.

## Narrower promises

| Page | Change | Verdict |
|---|---|---|
| `docs/run.md` | A keeper that is cut off delays a kill by up to 5 s | Right. It is a fix's recorded cost |
| `docs/mirrors.md` | A lone server that knows neither other address counts as unreachable | Right. It cannot be told from a stranger |
| `docs/mirrors.md` | The backup's mirror must keep running while the others are emptied | Right. Otherwise the stripe refuses, and loses nothing |
| `docs/operating.md` | The alert on fill leaves out a column with a limit of bytes | Right. Such a column drops rows to make room |
| `docs/restore.md` | A mirror's file is restored only through the URL | The page was changed to fit the program. Right, since that is a refusal and there is another way |
| `docs/fablock.1` | Not every subcommand has every common option | The page was changed to fit the program. No guarantee rests on it |
| README | A cancelled `aio.append` is listed as a limit | Right. The manual already said so, and a row that has been sent cannot be taken back |
