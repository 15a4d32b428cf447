# Changed tests and promises

A model that wrote none of the changes read every change to an existing test, checker and recorded catcher from 82d99659 to f7ed43a9, and the changes to the manual and the headers.
It built and ran nothing, so it has not seen a recorded catcher catch. No file of tests was deleted, and no existing benchmark or Spin model changed.

## Tests and checkers

| Change | As strict as before? |
|---|---|
| The simulator's `RowBook` and the audit's `order` check lost their exception for appends under a guard. | They are stricter. |
| Expected failures accept only their bug's own failure, six became strict, and those that measure a delay have ceilings. | They are stricter. |
| `test_connection_fenced_for_good_by_flow_control` is an expected failure, where it used to assert the bug. | Yes. The mark is strict, and accepts only the bug's outcome. |
| `test_fence_model.py` has the new rule for plain threads. | Yes. It checks both what must land and what must be refused. |
| `test_call_that_a_signal_restarts_keeps_its_fence` revokes inside the handler, and `Flushes.EachThreadIsToldItsOwnFirstErrorAndCount` reads a receipt. | Yes. Their assertions are kept. |
| Two tests of an append's cost allow a life's first row one more read. | **No.** The limit rose by one read for each life and column, by path. That read finds a record that has gone back. The tests pin its count and address, and later rows cost what they did. |
| The two `Outage` tests that end no life pass over a repair life that a peer gave up. | **Not to the letter,** since they used to allow no revocation. They now compare each peer's identity, and fail on any other revocation that they see. |
| `Pledged.MirrorsRestartInTurnWithOldAndEmptyDisks` became three tests, and two others restart a mirror with its file. | **No, since the promise was withdrawn as unsafe.** The new tests require the wait and the recovery. None asserts any longer that an empty start is bound by the pledge. |
| The mirrors' search lets a mirror with a spoilt disk wait for the absent one. | **No, for progress,** by the same withdrawal. Its checks of safety are unchanged. It does not count how often it waits. |
| The tests of order no longer let an append pass another thread's `submit_all`. | They are stricter on order, and **no longer require that append to succeed.** They require `busy`, whichever column is held, and the waiting row must still give way to a lock. |
| `GuardedSender.UnlocksAtOnceWithARowOnItsWay` was renamed, and requires the wait over a network. | Yes. It is as exact, for a changed promise. |
| `LongRead.IsToldOfATruncationBetweenTwoWindows` names its start. | Yes. It still requires `truncated`, and also checks a read with no start. |
| `Widening::widen` names the earlier added columns too. | The checks are the same, but **it no longer covers** a handle that adds only a later column and gives short tuples for an earlier one. That use has changed its meaning. |
| Two tests of the command restore an old copy with `--accept-loss`. | Yes. For a while they accepted any loss. They now require exactly the one that is due. |
| Three of the audit's drills restore an old copy with `--accept-loss`. | **No.** They require the refusal first, but would accept any further loss. |
| `test_a_file_that_is_older_than_its_mark_stops_a_restore` requires the loss under another name too. | It is stricter. |
| Several scenes of rollbacks also delete the marks in memory, and one test of backups restores its plain copy sooner. | Yes. They keep their assertions, and still have no witness. |
| `Losses.FilesWithOneLastWriteAreFoundedHoweverOftenOneWasStarted` seeds idle terms. | Yes. It makes the same 260 starts, and still passes the limit. |
| `test_full_follower_of_two_stripes_never_refilled`, the restore's test of every line and `CutShort` check more. | They are stricter. |
| The tests and drills of `fablock run` also stop or kill the reaper, and two expected failures moved to another file. | Yes. One drill is stricter, since no operator helps it now. |
| Two tests of work that cannot be frozen pass `--allow-sudo`, which sets the flag from the start. | Yes, with `test_keeper_finds_work_of_another_user_that_needed_no_sudo`. Until that was added, nothing tested the keeper's own search. |
| Three removals follow their lines. | Yes. The check of holds was split in two, and for a while one half had no removal. Both have one now. |
| `UnwrittenPages.PowerLossHalvesRowForTwoColumns`, which is new in this round, became an expected failure. | **No, compared with its first form.** Its fix lost synced rows and was undone. The restore must still name the column. |
| A new test of a dataset's drop tried only every seventh step under a sanitizer. | Yes. That was undone. |
| Helpers moved, `locate()` gives a struct, format 4 joined the saved files, and a skip that is not listed fails a run. | Yes, or they are stricter. |

## Promises

| Change | As strict as before? |
|---|---|
| A pledge no longer starts a mirror with an old, empty or damaged disk, or with `--moved`. | It is narrower. The old promise was unsafe, and lost confirmed rows. |
| An append under a guard no longer passes a `submit_all`, and may give `busy`. | Order is stronger, and progress is narrower. The old exception was documented and lost nothing, but it reordered a peer's rows. |
| Through a server, an unlock waits for bound rows that are on their way. | It is narrower. The old promise was unsafe, since a row could land behind the next leader's. |
| A fence outlasts its guard for some threads and tasks, and a loss fails flushes until its sender has heard of it. | Safety is stronger, but unrelated work can be refused, and one such case is an open bug. The old rules let a deposed leader's thread write, and a flush confirm a lost row. |
| A row through a second `Table` holds its column under the lease of the guard's peer. | It is narrower, and is an open bug. The old way let a row land after a takeover. |
| An ordinary user's command needs `--allow-sudo` to gain privileges, and a dead machine's lock then waits for an operator. | It is narrower. The old promise was unsafe, since such work could run beside the next owner. |
| A short tuple goes by its handle's own added columns, or is refused. | It is narrower. The old rule was unsafe where two programs added columns, but a program that was right under it can now fill another column with no error. |
| An old copy under a new name needs `--accept-loss`. A clone beside its original needs a restore, and a client that has missed 16,384 terms is refused. | These are narrower. The old rules missed real losses, but some safe uses are now refused too, and two of those are open bugs. |
| On `direct`, a crashed host that returns with other hardware needs an operator. | It is narrower. The old rule was unsafe for clones. |
| `position_at` and `row_at` may answer earlier on another host than the timekeeper's. | They are less exact. The old answers could pass over rows. |
| A peer uses only a relay of its own release, and users who may only read have 256 connections. | These are narrower. The old promises lost no data, but left a server's memory unbounded. |
| A small annex has fewer sources, making a source or dropping its rows waits for the disk by path, a hold's release takes the lock, and a dataset needs room beyond its limit. | These are narrower. The old terms were not unsafe in themselves, and each change is the price of a fix. |

## After that review

The audit's `restore_old_copy` now accepts only the old copy's own loss, the pledges have their assertion and tally, and `every_line_test.cpp` has lost its allowance. Two later changes have had no second reader:

| Change | Why |
|---|---|
| The inspection of objects lets the upper layers call `is_same_memory` | It joins the other functions of `fabric/locate.hpp` on that list, and gives only a `bool` |
| The benchmark's controls with no lock and a broken one skip the look for lost commits | Their epochs are not in the order of the rows by design. Their tests are unchanged |
