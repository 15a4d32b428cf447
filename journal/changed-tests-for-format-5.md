# Changed tests and promises for format 5

A model that wrote none of the changes read every change to an existing test, checker and list of skips from 9d67e706 to d13626c9, and the changes to the manual. It also skimmed the new tables.
It built nothing and ran no test. It compared the two ends, so it has not seen the earlier forms of tests that were added in between.
No file of tests was deleted, and the simulator, the Spin models and the recorded catchers did not change.

## Tests and checkers

| Change | As strict as before? |
|---|---|
| Dozens of expected failures must now pass. | They are stricter. |
| `tests/skips.txt` allows "this system allows no private mount to fill". | **No, and no reason is recorded.** Two `PoolFiles` tests of a full disk may now be skipped in every build, on a machine that can make mounts. If only one build needs the skip, it should have its own reason. |
| Each thread of the audit's C++ client asks for a lock before any begins. | **No.** The workload changed after the audit hung. The client was wrong to retry a documented refusal for ever, but now none of its threads can be [a stray](strays.md), and that first grant is not recorded. Ending the retries at the stop would keep the workload. |
| The audit's `restore_old_copy` accepts only the copy's own loss, and `every_line_test.cpp` lost its allowance. | They are stricter. |
| `test_race_inside_a_race_hangs_holder`, `test_asyncio_holder_waits_for_itself` and `test_exec_on_direct_keeps_lock` wait 60 s, not 5. | Not to the letter, but justified. The suite keeps 5 s for open bugs, and each of these bugs outlasts 60. |
| `test_unreachable_mirror_keeps_a_lead_that_it_has_won` names the survivor alone, and waits 60 s. | It is justified. Its newcomer reached one address of three, and the manual requires two. A new simulated test allows the hand-over 10 s. |
| `test_healthy_followers_are_called_silent` calls the true URL before each try. | It is justified. The assertion is the same, and the old scene rested on the bug above. Its one failure was explained only by reading. |
| `test_readers_lock_keeps_dropped_rows_space` has a larger column and a separate writer, and waits 60 s, not 2. | It is justified. The old column never gave pages back, and the old writer ended the reader's lock. |
| `test_later_faulthandler_dies_of_sigbus` pauses for 50 ms. | Yes. The form with no pause stays as an expected failure, and the README lists it. |
| `test_dead_table_says_it_carries_on` forbids those words outright, and gives its append 30 s, not 2. | Yes, but it tests half of the fix. It checks `transient` only if the message says "cannot rejoin", and does not require that message. |
| `test_with_many_locks_takes_quadratic_time` takes the least of three runs. | It is justified. It does so for both sizes, with the same limit, so quadratic time still fails. |
| `test_damaged_seat_keeps_lock_silently` damages both words. | Yes. With one damaged word the lock must now be freed, which `test_damaged_revocation_keeps_dead_holders_lock` requires. |
| `test_added_column_changes_a_named_tuples_meaning` accepts a refusal, and the test of a column that another peer has added uses a handle with no schema. | It is justified. The two wanted opposite results of the same calls. A value in the wrong column still fails. |
| `test_pandas_index_is_stored_as_nulls` gives the index and its column the same values. | Yes. The old line required a loss, and a new test requires its refusal. |
| `RetentionsLeftovers.DeadStewardLeavesDroppedRows` expects the new row at the crash. | Yes. The drop now follows the commit, and the check of the erasure is the same. |
| `MirrorMemory.MirrorOutgrowsItsGigabyte` sums the shared limit, and adds a measured 319 MiB. | Yes, and it is still an expected failure. As before it only adds constants, so it cannot see real memory change. |
| `test_restarting_steward_keeps_servers_port` looks for the child under every thread. | Yes. |
| The tests of a damaged tag, a ruined name, `chroot`, a trial restore, a refused restore, a moved mirror, another user's snapshot, false causes and a column in a queue check more. | They are stricter. Their new forms that fail are expected failures. |
| Format 4 joined the migrations, and a restore of that format is refused. | Yes, or they are stricter. |
| Two removals follow their lines. | Yes. For a while one had its keys twice, so `removals.toml` could not be read. Both now find their text, but neither was seen to be caught. |
| The inspection of objects allows `is_same_memory`, and the benchmark's two controls skip the look for lost commits. | They are justified, for [the reasons given](changed-tests-after-format-4.md#after-that-review). The benchmark's checker and its real lock are untouched. |
| Helpers moved, signatures changed, and the mirrors' search counts its waits after a loss. | Yes. |

## The new tables

| Table | What cannot fail? |
|---|---|
| Python, asyncio and C: `one_failed_allocation` | **215 of its 229 cells.** They are expected failures that are not strict, and they accept an abort, a hang, a kept lock and a false answer alike. About 30 calls are known to break, so the rest are unguarded. |
| Python, asyncio and C: the other faults | Each cell can fail. But none must meet its fault, so `no_memory_for_rows` would pass if no allocation were ever refused. |
| C++: `StopInAnOutage` | **A row marked `kNoDeadline` cannot be late,** even if it ignores the stop. The Python and C table does require a stop to end a guard's `append`, `rows` and `truncate`. |
| C++: every trouble | It asks only whether anything changed, so half of an `append_all` passes for the whole. `FullDisk` accepts any error. The known breaches are strict. |
| Ways | **A dataset cannot be over its limit of bytes,** and a drop may leave as little as one row. Only one drop in four histories is required. Columns have both bounds, and every route must show that it was taken. |
| Sizes | Every step can fail. By path the steward need carry no row, and an option such as `--wait` counts as tried once it is accepted. |

## Promises

| Change | As strict as before? |
|---|---|
| `docs/stewards.md` no longer says that an `append` near its deadline queues "so that it does not end as `unknown`". | **It is narrower, with no reason given.** `test_append_behind_submit_ends_unknown` shows an open bug against those words, so they should stay. |
| Rows for a held column are sent again for "at least" 100 ms, and longer after a queue. | It is narrower, and is the price of returning a column to its steward. |
| A silent leader is replaced up to 1 s later in an overload, or with 128 clients or more. | It is narrower, and [the cost is recorded](overload.md). Such a failover can miss the audit's limit of a second. This form of the change has shown its gain only in the simulator. |
| A client or relay that may not open netlink sockets believes whoever answers. | It is narrower. Such a client cannot ask the kernel, and used to refuse its own server for good. |
| A named tuple with two readings is refused, and so is a frame whose index and column share a name and differ. | These are narrower. The old rules misplaced or lost values with no error. |
| A column, like a dataset, needs room beyond its limit. By path a dataset's drop waits for the disk. | These are narrower. The old ways lost rows. The wait holds the lock, which is an open bug. |
| A position from another restored copy gives `truncated`. | It is narrower. The old rule skipped rows. |
| An unlock may succeed before its domain is released, behind a slow change. An independent change is no work of a thread's own. | Progress is narrower. Both keep a change from landing under the next leader. |
| Other hosts count a paused peer's hold from when they first meet it. | It is narrower in words only. Such a hold used to last for the lease. |
| A stripe's cached and changed pages share one limit. | The cache can be smaller, which is the price of using less memory. |
| The terms for SIGBUS, `exec`, a task's waits for itself, moved mirrors, hand-overs, damaged entries and refused restores changed. | They are wider. |

## What the authors then did

The clause about `unknown` is back, and only the thread sanitizer's build may skip the two tests of a full disk. The gaps in the tables are left for the next stage, as is the test of a dead table.

The audit's first locks were kept, against this reader's advice to end the loop of retries at SIGTERM instead. That loop holds a lock for which the other thread may wait with no deadline, so it could also hang before the end. The audit therefore has no strays, which only the tests of fences cover.
