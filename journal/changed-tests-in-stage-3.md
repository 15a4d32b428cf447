# Changed tests in stage 3

When a fault test fails, the system must be fixed. A test that is itself wrong may be replaced only by one as strict, and no promise may be made narrower.
A model that wrote none of these changes compared the tests and nine pages of the manual, between commits 9696fe52 and 20bdfd8e.
It ran two of the replacements on the old code. Every other verdict comes from reading.
Most of what it found has since been mended. [The last section](#what-was-done-about-it) says what remains.

## Tests that became laxer

| Test | Change | Was the old one wrong? |
|---|---|---|
| `test_thousands_held_reclaim_late_on_gigabit` | It asked that the sweep's traffic fit in 250 ms. Now it asks that a peek see the death with no sweep. Only the ceiling, at four times the promise, was kept | No. Promise 4 still gives the sweep 250 ms, and the sweep is no faster |
| `LateReclaim.LoneSurvivorWithOneCoreReclaimsLate` | It likewise lost its demand of 250 ms, and kept its ceiling of 500 | No, for the same reason |
| `test_paused_stand_in_stops_other_columns_on_direct` | It takes a new victim every ten turns, so that none uses up its 15 repair lives | No. The bug remains for a peer that has used them. The new simulated test is stricter for one that has not |
| The drills `another_region_is_refused` and `lost_stripe_is_restored` | A newcomer may be refused at its first lock, and not only at its join. Each also has a new scene, in which the join misses the stripe | Yes. A join does not wait for a slow stripe. A grant on the wrong stripe still fails both drills |
| The mirrors' search of absences | A mirror whose disk was spoilt may wait if it has no log, though it knows of no loss | Yes. The manual already said that a start with an old or empty disk needs the absent mirror. It must still recover once all three run |
| `StewardWatch.IsPatientForAWhileWithAStewardWhoseBeatWasLate` | The pause that must be sat out is 200 ms, not 300 | It contradicted the test that wants a revocation within 250 ms. The grace fell from 400 to 220 ms, and nobody has measured what that costs in an overload |

The first three break the rule. The last three are accepted.

## Tests that are as strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `test_append_behind_submit_ends_unknown` | `LateSteward.AppendBehindSubmitEndsUnknown` replaces it. The old one judged real time, and allowed two `unknown` outcomes in 40 | As strict, though no longer on real processes. It allows none, and the old code gives two in 20 |
| `Erasing.TruncationErasesDeadTruncatorsRowsInOneHold` | It has 32 MiB of rows, not 4, and wants the erasing finished at the end. A repair's own 5 ms had erased the smaller scene | Stricter. It fails on the old code |
| `StewardsOnMemory.AWaiterLeavesTheQueueThatKeepsThemOut` | Its waiters submit, and queue before the stewards start. The old one required an append to give up its turn, against promise 5 | As strict |
| The drill `greedy_clients_are_shut_out` | Its server has no steward to compete for the two connections | As strict |
| `MailboxFormat.OnlyANewServerMakesASenderRepeatAFullRing` | It passes a term in place of a time | As strict |
| `test_drop_syncs_whole_dataset_under_lock` | It requires the stall. What is left of the bug has an expected failure | Stricter |
| `test_ruined_name_blocks_every_backup`, `test_damaged_revocation_keeps_dead_holders_lock` | The old scenes must pass, and what is left has new expected failures | Stricter |
| `Leeway.StallingLeaderOfBusyStripeKeepsLead` | It allows 3 s, not 4, and checks what follows | Stricter |
| `LateSteward.FirstAppendAfterAStewardLosesItsTurn`, `LateSteward.ZeroedFlagOfRunningPeerStopsOffice` | They must pass, and assert more | Stricter |
| `PromptReclaim.PausedSweeperReclaimsLateThoughItNeverBegan`, `test_page_that_went_back_repeats_a_locks_epoch` | They have more seeds or scenes | Stricter |
| The other tests that were expected failures, and the excuse for `EveryCall.SilentOtherStripe` | They must now pass, with the same scenes and limits | Stricter |
| The removals' catchers | 35 moved with their code, and two went with a function that is gone. None was changed | Stricter, since there are 972 and were 883 |
| The audit's report and the runner's summary | They print more | As strict |

## Known issues whose rows were deleted

| Bug | Is it fixed? |
|---|---|
| [thousands-held-reclaim-late-on-gigabit](bugs/thousands-held-reclaim-late-on-gigabit.md), [lone-survivor-frees-200000-late](bugs/lone-survivor-frees-200000-late.md) | No. Both rows are still true, word for word. A peek was fixed, which is another bug |
| [append-passed-more-than-n-times](bugs/append-passed-more-than-n-times.md) | Partly. An append that leaves the queue to offer still starts again at the back, as the row said |
| [paused-stand-in-stops-other-columns](bugs/paused-stand-in-stops-other-columns.md) | Partly. It remains for a peer with no repair life left |
| [zeroed-flag-of-running-peer-stops-office](bugs/zeroed-flag-of-running-peer-stops-office.md) | Partly. It remains for such a peer, and on `direct` |
| [senders-close-outwaits-silent-server](bugs/senders-close-outwaits-silent-server.md) | Partly. It is fixed only for an idle sender |
| [stalling-leader-of-busy-stripe-keeps-lead](bugs/stalling-leader-of-busy-stripe-keeps-lead.md) | Mostly. It remains on a virtual machine that counts stolen time as the process's own, and for a minute after another mirror's overload |
| [guarded-rows-reclaim-late-on-stripes](bugs/guarded-rows-reclaim-late-on-stripes.md) | In the simulator. Its author's two runs on a crowded machine took up to 304 and 842 ms |
| [snapshot-from-dropped-start-is-truncated](bugs/snapshot-from-dropped-start-is-truncated.md) | It was no bug. The old manual already promised `truncated` there |
| [append-behind-submit-ends-unknown](bugs/append-behind-submit-ends-unknown.md) | Yes. A slow steward can still give `unknown`, as the manual has always said |
| [change-in-outage-keeps-locks](bugs/change-in-outage-keeps-locks.md) | Partly. Its test is stricter, but another model found [what the fix had left](bugs/change-across-stripes-keeps-locks-in-outage.md) |
| The other nine | Yes. The code was changed, and each test is at least as strict as before |

[submit-all-deadlocks-lock-all](bugs/submit-all-deadlocks-lock-all.md) is partly fixed, and was given no row.

## Promises that became narrower, or were dropped

| Page | Before | After |
|---|---|---|
| Columns | Any call but a truncation gives a dead truncator's erasing 5 ms at most | Only an append does |
| Retention, and the README | Only a write that needs the old rows' place drops them before its commit | With under 4 KiB to spare, a whole backlog counts as one write. The README calls that unavoidable, but [it is a trade for speed](bugs/killed-submitter-drops-kept-rows.md) |
| Restoring | A refused restore leaves servers in service | The page makes an exception of [an open bug](bugs/refused-live-restore-revokes-peers.md) |
| Restoring | A reader that had read every row goes on | It may get `truncated` after eight rounds of restores. That has [an argument](bugs/ninth-restore-loses-idle-cursor.md) |
| Restoring | Positions rise with `--above`. `check` says when a file needs a restore. Rows are saved from pages that no domain has. By path, an interrupted restore's losses belong only to that file | These are not said |
| Mirrors | New writes go ahead of a refill. A preferred mirror takes the lead back with no peer revoked | These are not said |
| Leaders | A bound row through a second `Table` has the lease of the guard's peer | Only a known issue says so |

## Limits and steps that were lost

| Page | What is no longer in the manual |
|---|---|
| Restoring | The upgrade step to take new snapshots |
| Restoring | An unrelated region that was last used under the same name needs its own marks, or a restore. A file that is renamed, or mounted by itself, starts a new first mark |
| Restoring | Rows more than 262,144 laps ahead are not found |
| Mirrors | A moved mirror's old process and one machine that has gone back would together serve the old state. The step to end that process is still there |
| Retention | If a snapshot's holder is paused, other hosts count its time from when they first meet the hold |
| Columns | A crashed writer's row reads as `corrupt` if its header is damaged before the repair |

The pages on concepts and sources lost no promise. The other limits that left the README are on other pages, or among its known issues.

## What was done about it

The same model read the later commits, as far as 8cfa98b7.

| Finding | Outcome |
|---|---|
| The two tests of the sweep | Both expected failures are back with their old limits, and so are their rows |
| The other bugs that are only partly fixed, and had lost their rows | Each has a row again. Four of those rows have no test |
| The append behind a submit | Its test on real processes is back too, as an expected failure |
| The dropped promises, limits and steps | They are all back in the manual |
| A backlog that counts as one write | It is now a known issue, with no test. The page on retention keeps the exception |
| A position after eight rounds of restores | The promise stays narrower, and links to the argument |
| The stand-in's test with new victims | It is still laxer. The README now names the case, but no test shows it, and the bug's file still says "fixed" |
| `submit_all` beside a `lock_all` | It still has no row |

Those commits changed these existing tests:

| Test | Change | Verdict |
|---|---|---|
| `test_damaged_seat_keeps_lock_silently` | The holder is paused, and no longer dead, when the waiter must be told why. After its death the waiter must get the lock, as dirty | Stricter. The old one required a dead holder to keep its lock, which was the bug |
| `Restoring.OneBackupTwiceRepeatsNoEpochOrPosition`, `Restore.RevokesEveryLifeRaisesEveryEpochAndMarksEveryDomainDirty` | Epochs must rise by more than the clock's floor could explain | Stricter |

### The last commits

A third reading went as far as 58ae354c. It found no narrower promise on the nine pages.

| Test | Change | Verdict |
|---|---|---|
| `JointLocks.SubmitAllDeadlocksLockAll` | It is now an expected failure, with the same scene and limit, because its fix was undone | Laxer than when it was added in this stage, and it has no ceiling on grants. The bug now has a row |
| `test_paused_stand_in_stops_other_columns_on_direct` | A replaced victim now gives up its seat | Still laxer, as above. The bug is now called partly fixed, and what is left has its own row, with no test |
| The helpers of `LateSteward` and of the serving holder | They take more options, whose defaults give the old scenes | As strict |

[append-resent-to-steward-loses-its-turn](bugs/append-resent-to-steward-loses-its-turn.md) was one of the nine that were fixed. It is back for an append with a guard, a large row or a long lease, and has a row and an expected failure again.
