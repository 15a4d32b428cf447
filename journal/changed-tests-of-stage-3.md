# The changed tests of stage 3

This is model-read. A model that wrote none of the code read every change from 65dd1109 up to f37b2080 in `tests/`, `sim/`, `spec/`, `audit/` and `bench/check/`, and in the README, the headers and the manual, but for the man page. The shim did not change.
It also read the new tests on real processes. It ran only what is said below, and every other verdict is by reading.

## Mended

| Test | What was wrong | Now |
|---|---|---|
| The audit's `may_share` | It let a `submit_all` share an epoch with a later call on every back end. Only a steward through servers commits one | On memory the old rule is back, and four scenarios pass. Through servers it excuses only a row whose columns share a stripe, as `fablock describe` told `prepare`. In eleven records, 1,136 of 1,462 committed `submit_all` calls lost their excuse and none broke the rule. A forged epoch was rejected in each of the nine with several stripes, and `test_excuses.py` has ten made-up cases. A row of one stripe that took the locks is still excused, since no receipt shows that |
| Five old removals, and three new ones of growth | The old had moved and were dropped from `catches.json`, which no list said. The new had no catcher | Each was run, is caught, and is listed |
| `test_second_revoke_misses_sent_row`, which is new | It skips if it catches no pass, and `tests/skips.txt` lacked that reason, so the skip would have failed CI | Its reason replaces that of the deleted test that it stands for |
| `test_readers_are_inside_together…`, which is new | A server that stalled for 50 ms changed the message that it asked for | It uses `expect_blame` |
| Two tests in `test_one_address.py`, which are new | They looked once, and `status` calls a machine down after a second | They wait for the same answer |
| `test_rebalance`, `test_one_address`, `test_usual_stripes` and `bench_machines` | They start up to six servers, and asked for one or two cores. The last had no time for its new test | They ask for four or six |

## Promises that became narrower

| Promise | Now | The changelog |
|---|---|---|
| **Damage to a slot is noticed** | Through the servers of a region from `init --mirrors 3`, a slot that does not decode is idle. A stray write, or a bit that flips in a server's memory, [can hide one](banks.md#what-a-blank-slot-is). The tests of damaged slots use the old layout | Was silent, and now says so |
| **A row for several columns is in all or none** | If a steward has it, damage to the journal makes it `unknown`, and with a death too it may stay in only some | Was silent, and now says so |
| Such a row has its own epoch, and its token names the column with the lowest | Neither holds if a steward commits it | Was silent, and now says so |
| A stripe survives the loss of any one disk | For a few writes at the end of a move, the move is that disk. A move by hand was worse, so no old promise is narrower. The search of moves spoils no disk from a promotion on, and so never tries that case | Was silent, and now says so |
| A creation that fails has made nothing | It may appear after `unavailable`, a kill or a revocation | Named the last two, and now all three |
| `serve --threads` and the 512 silent connections are a stripe's | They are the process's | Had only the first, with no upgrade step. It now has both |
| A seat has 2⁴⁶ requests for a domain | It has 2⁴⁵ | Was silent, and now says so |
| On `direct`, a host's seats have the same numbers for the same `init` | The later hosts' are higher | Said so, and now has the step |
| At most N grants pass an `append` | There is a fourth exception, for readers, and the second also covers a column that the steward never had | Says so |
| `grow` keeps its deadline | The copying does not count | Says so |
| A mirrored domain may fill the region | It has 272 GiB by default | Has the upgrade step |
| A mirror's file may be copied with any tool, and pip needs only the library's packages | The file is 8 TiB and sparse, and pip builds the command | Has both steps |

Two lines of the changelog told of logs and of stewards as they were in stage 2, and are rewritten.

## Known issues

| Issue | Verdict |
|---|---|
| An unrelated guard keeps rows from the steward, which left the README | It is ended through servers. Its test now has a round to warm up, so the first rows under such a guard are not timed |
| A `lock` behind a steward while a server loses power | It had two rows. The one with a test stays |
| [A backup's pause of 320 ms](bugs/backup-waits-for-its-own-stray-grant.md) | It was open with no row, and now has one. It has no expected failure, and its test passes by its seed |
| [An erasure clears the office's ring](bugs/erasure-clears-the-offices-ring.md) | It was open with no row, and now has one. It has no test |

Every test that the README names exists.

## Laxer, and left so

| Change | Verdict |
|---|---|
| Two old removals lost their catchers when their lines changed | They were in `scan`, for the roster's bell, and in `take_seat`. Neither line is listed as a removal any more. The tests that caught them remain |
| Four new named removals have no known catcher | They are "a part follows a plain row in its pass", "the decider ends its phase before the other stripes follow", "a row leaves before the guard's life has declared" and "a borrower gives the office a turn that is no seat's". The first three survive the new scripted tests of stewards, and no search was tried. In all, 348 of 1,338 removals have neither a catcher nor an argument, where the manual said one in eight |
| The new mix `growth` is not in CI | It fails for two seeds of 106, by [an open bug](bugs/erasure-clears-the-offices-ring.md) |
| The old tests of mirrors gained `--stripes 1` | Each keeps the shape that it had, so none is laxer. But the new default of 24 stripes has only the three tests of `test_usual_stripes.py`, and no old fault test |
| The checker ends its count of grants past a waiting office when a reader enters | It is the fourth exception above |
| The simulator's forced timeout clears the timeout that an invalidation owes | It was changed after a seed failed. It copies what the real client's timeout does, so it seems right, but it is a kinder simulator |
| In the mix `readers`, a run with outages makes an eighth of the calls | The mix is new, and no list names this |

## Changed, and right

- `slow_leader_test.cpp` keeps every old expectation. `kWithTwoLeads` now says that it has another lead, which no list names. The manual's "loaded" fell from 0.3 cores to 0.2.
- The checker excuses a death only for a holder that cannot have written. It also judges readers against writers, waiters and epochs, and bounds an office that waits without having lent. It allows a false notice, so only scripted tests show that a dead reader leaves a domain clean.
- Three of stage 2's laxer changes are strict again: the audit's streams on memory must reach a steward, the office's model forgets a holder only under damage, and a second `revoke` has a test.
- `long_log_test.cpp` follows the logs' new sizes, and lost the count of a machine's stripes with its function. No list names it.
- The test of a spare steward now waits for the preferred leader, since a server has one steward process.
- `NeededColumnStepBesideANeighbour` repeats its set-up until the store is hidden, and asserts what it did.
- `StripeOutage.GivesTheDeadHoldersSeatToNobody` was changed after it failed. It [asked too late](bugs/outage-test-asked-after-the-outage.md), and now asks more.
- `JointLocks.ARowThatWaitsItsTurn…` was changed after it failed too. It now forces an order that it had left to its seed, and asserts what it did.
- Seats 16 and 8 became 17 and 9 in two tests of bad input, because of the tools' seat.

## New tests that could fail by luck

None has a fixed port or an upper bound on a real time. Three copies each of `test_rebalance`, `test_one_address` and `test_usual_stripes` passed on four cores, and so did twelve runs of the `Machines` tests and of the second `revoke`. These depend on the product's own timers.

| Test | What would fail it |
|---|---|
| `test_rebalance.py` | A server that stalls for four seconds as a command starts. No call of its load may fail while machines are killed |
| `Machines.LetGoOfMirrorsThatWereReplaced…` | Mirror 0 is stopped while it is a follower that lacks two of three rows |
| `test_it_goes_on_through_failovers` | It opens the region as soon as its three servers have started, as an older test does |

The simulated `Scenario.AFirstLeaderNeverHasTheOnlyFile` timed out once, and [nobody has found why](bugs/outage-test-asked-after-the-outage.md#three-other-tests-of-the-same-hour).

## After this reading

`tests/tsan.supp` gained `_dl_deallocate_tls`, after `python.test_rebalance` failed once under the thread sanitizer. The report was of the C library freeing the locals of a Python thread that had ended and was never joined. The race was judged false by reading.
`Quotas.RefuseWithTheRemedyUntilTheyAreRaised`, which is new, grows its domain to a quarter of the first quota, and not to all of it. The thread sanitizer's smaller layout had no such extent. The quota still refuses that growth until it is raised.

## Two changes that were read in stage 4

A model that wrote neither read them. Both stay.

**The suppression `race:_dl_deallocate_tls` is right, and the test cannot do without it.** In the report, one thread cleared its own `locals` pointer in the destructor of its key (`SystemPlatform::locals`). Another then freed that thread's storage, inside the dynamic loader. The C library does that only for a stack whose thread the kernel has declared gone, so the two are ordered, by a word that the sanitizer does not watch.
The first thread was made by `PyThread_start_new_thread`. Python 3.11 detaches every thread, and does not even import `pthread_join`. Its `Thread.join()` waits for a lock which the thread gives up *before* the keys' destructors run. So shutting down the test's pool of threads would order nothing, and any test with Python threads can meet the same report.
What the line can hide is a use of one thread's locals by another thread that races with their freeing. The address sanitizer runs the same Python tests with no such exception. The report was read from its log, and was not reproduced.

**Allowing `served_spec` in the inspection is right.** The test (`inspect_objects.py`) shows that the upper layers cannot come by a pointer into the region, a kernel lock or a socket. `served_spec` returns a `PoolSpec` by value, which the list already let them have from `Pool::spec()`, and its connection is closed before it returns.
The allowed `open_pool` cannot replace it: servers that await a restore or a format refuse that, and a format needs their shape just then. Nor can `create_pool`, which takes the shape as an argument. The entry could go only if `create_pool` called back for the shape, which would add a mechanism and prove nothing more.

## Made strict again, in stage 4

The model that made these changes wrote this section.

| What was narrower or laxer | Now |
|---|---|
| An erasure cleared the office's ring, and the mix `growth` was not in CI | [Fixed](bugs/erasure-clears-the-offices-ring.md). CI runs 300 seeds |
| Damage to a slot went unnoticed through servers | Flipped bits, words, zeros and random lines [are noticed again](banks.md#a-stricter-blank). [One kind of stray write](bugs/stray-write-hides-a-slot.md) is not, and has an expected failure |
| A row for several columns may stay in only some | Still so. It has [an argument](bugs/damaged-journal-halves-joint-row.md), an expected failure and a row |
| The fourth exception to an `append`'s bound | It stays. It holds only for a column that has had a shared hold, which the release did not have, so no released program meets it. The README has its row, and no test shows it |
| Two old removals had lost their catchers | Both are listed again, and their old tests catch them |
| Four new named removals had no catcher | Each has a new scripted test that catches it |
| The simulator's forced timeout | It was kinder than the client. The client's timeout pays the debt of its own fabric, and the simulator's cleared that of every fabric of the call. It now has the client give that timeout itself |

| Test that changed | Why |
|---|---|
| `damage_test.cpp` | Its scenes also run in a region for servers, for six of their states, the slots' lines, and every 17th damage. The old cases are as they were |
| `PartsAtACrash` and `IsRefusedByAStewardThatComesAfterTheRevocation` | Some of their lines became functions, which new tests share. They do what they did |
| The simulator's format of a region for servers | Unwritten lines are holes, as in a real file, and no longer other garbage |
| The removal "wanted: ignoring !waiter" | Its line is gone |
