# Gaps in the checks

A model's review listed twenty gaps in the tests, and twelve in the expected failures. Another model worked through them, and ran the searches on fresh seeds.

**Two of its commits were lost.** One had a mix `tables` for the search, with a second `Table` and a bound dataset, and stricter checkers. The other had stricter tables of calls. They came too late to be run with the other fixes, and are in no history now. This page says what the tree has without them.

## Weak tests

| Row | Gap | Now |
|---|---|---|
| 3.1 | Removals that no test notices | Partly. `survey.py` builds them all as switches, and runs only the tests that reach each. It found 91 catchers, which left 141. **CI does not yet fail if the count rises,** since the code was still changing |
| 3.2 | A reclaim that passes by its seed | Fixed: it keeps 250 ms on 100 seeds of 100 |
| 3.3, 3.5, 3.13 | The audit and the recorders | The audit has drills for retention, and [38 runs of it](flaky-tests.md#the-audit-after-stage-2) were traced. The rest is not done, nor are its parts of 3.4, 3.7 and 3.17 |
| 3.4 | The search's 250 ms, and `unavailable` | Open. The 250 ms start at the last fault of any kind, and `unavailable` is accepted from any change that has a deadline. The lost checker ran its clock from the revocation, and only stopped it for a fault. It accepted `unavailable` only after a time-out, 2 s or a lost life |
| 3.6 | No independent check of late fixes | Not done here: that is for testers |
| 3.7 | Epochs that the clock alone satisfies | Partly. Two more tests require a restore's margin, `kBeyondTheClock`. Three others were lost. `grant_after`, `site.hpp` and `every_line_test.cpp` are as they were |
| 3.8 | No second `Table`, bound dataset or relay | Open. No mix has the first two, and the inspection for atomics leaves out `src/steward`. The relay has no search, since it is written on the sockets that the simulator replaces |
| 3.9 | Excuses of the search | Open. A life may end itself in any close, `sources` lacks the rule for patient visitors, and nothing checks or counts a steward's needless revocation |
| 3.10 | Mailboxes on real sockets, and `remove_rules.py` | Not done, for lack of time |
| 3.11 | Models that never finished | Two pledges with two restarts now has. The office's model and `orders --peers 3` were not run |
| 3.12 | Stale catchers, and I1's one seed | Not done. The new catchers are all tests, and none is a search |
| 3.14 | A format's wait | Fixed: `Direct.OverwritingWaitsASecondForAHostThatDoesNotAnswer` |
| 3.15 | Changed scenes | Two are back: `ClockFloor.RisesAtARestartOfTheMajority...` and `Mirrors.LoseNothingIfOneIsKilledJustAfterAnother`. They assert what the design now gives. The scene of a short, heavy load for stewards on memory is not in the tree. The bystanders' first phase is their old scene. The flips that `check` misses need a longer link in the format |
| 3.16 | Three loose tests | Not done, for lack of time |
| 3.17 | The benchmark with `--retain` | Not done, for lack of time |
| 3.18 | Skips | CI fails on a skip that `tests/skips.txt` lacks, as it does that of the cgroup. The offered row and `FABLOCK_RELEASED` are still listed |
| 3.19 | Old cases | Not done: they need a quiet machine |
| 3.20 | Tests of cost, restarted machines and suppressions | Not done, for lack of time |

## Expected failures

These were checked by reading the marks.

| Row | Now |
|---|---|
| 4.1, 4.4, 4.5 | Mended. `known_bug` accepts only `BrokenPromise`, and the three of 4.5 are strict |
| 4.2, 4.7 | Mended: the README lists both |
| 4.3 | Mended. Those that try a lock demand the timeout, and the first is strict |
| 4.6 | Mended: the README lists both |
| 4.8 | Mended: it asserts the right outcome |
| 4.9 | Four accept only their bug's outcome, and the test of a ruined name is no longer an expected failure |
| 4.10 | Mended: `expect_late` has a ceiling, and so has the test of a chain of reads |
| 4.11 | Nothing was needed |
| 4.12 | Every row of the README now has a test. Three of those show only a part of [overloads that the simulator cannot have](bugs/overload-fills-senders-memory.md#what-the-simulator-shows-of-the-rest) |

## The tables

The lost commit had mended the first three of these.

| Gap | Now |
|---|---|
| One failed allocation | Open in Python and C. Most of those cells are loose expected failures, which accept any broken promise. `EveryCallByPath.NoMemory` is strict for C++, but never closes its table |
| A fault that need not strike | Open. A cell that submits a large row passes even if no allocation was refused |
| `StopInAnOutage`, half a change, and `FullDisk` | Open in C++. A call that a stop does not end, half a change, or a wrong error from a full disk may pass |
| A dataset's limit in Ways | Not done. A dataset may keep 2 MiB more than its limit, and these have 256 KiB |

## The first long searches

They had the lost mix and checkers. They ran for 85 minutes on a crowded machine, at 9696fe52 and then with the first fix below. The swarms' seeds began at 51,000,000, 52,000,000 and 53,000,000, and the mirrors' at 5,000,000.

| Search | Runs in batches with no violation |
|---|---|
| `swarm`, 16 mixes | 35,825: from 1,800 to 2,600 of each, and 625 of `servers` |
| `fablock-mirror-search`; `--losses`; `--absences` | 2,800; 8,400; 2,680 |
| `spec/check mirror TERMS=2` | No violation with `ENTRIES=2 RESTARTS=1 OLD_COPIES` (28 million states), `ENTRIES=2 RESTARTS=2` (82), `ENTRIES=2 RESTARTS=1 PLEDGES=1` (28) or `ENTRIES=1 RESTARTS=2 PLEDGES=2` (87) |

A seed means something only for that code, which is lost. Eight of these seeds were run again on the present code, and all passed, which clears nothing.

| Violation | Trial | Verdict |
|---|---|---|
| A sound column is called corrupt | `direct/52000326` | [The product's, and fixed](bugs/killed-steward-condemns-sound-column.md) |
| No progress, of three kinds | Seven trials | The searches' own. The fixes were lost |
| The simulator ends a dead thread inside a destructor | `stewards/53006749`, and three of `tables` | The simulator's. Its partial fix was lost |
| A revoked `keep()` says that a block is damaged | `retention/52002344` | [The product's](bugs/revoked-keep-says-corrupt.md). It read the next owner's writes |
| A reclaim takes 310 ms | `stewards/52006043` | The product's, and [partly fixed](bugs/guarded-rows-reclaim-late-on-stripes.md) |
| The office changes the cargo as it lets go | `direct/52010100`, `direct/52011067` | **Not fully traced.** The second fails at 9696fe52 too. Its timeline has the same cargo on both sides, so the checker has probably missed a landing |
| A steward is revoked with no fault | `stewards/52009292`, `tables/53008244`, and four more | **Not traced.** The tree's search cannot see it |
| `unavailable` after a time-out, beside a second table | `tables/52012628`, `tables/52013195` | **Not traced.** The tree's search cannot see it |
| A peer only looks after four grants have passed it | `offers/52012574` | **Not traced** |
| `try_lock` needs over 8 accesses | `datasets/52013062` | **Not traced** |

## The second long searches

These had the tree's own checkers, for most of their time a fix of brief locks that was later taken out, and the mixes `direct`, `stewards`, `offers` and `datasets`. Their seeds began at 61,000,000, 62,000,000 and 63,000,000. About 2,000 runs of each had no violation, and none of the untraced kinds above came again.

| Violation | Trial | Verdict |
|---|---|---|
| A peer is revoked with no fault | `datasets/61000049` | [The product's, and fixed](bugs/drops-look-for-waiters-ends-life.md) |
| A reclaim takes 271 ms | `stewards/63000189` | The product's, and [a known issue](bugs/guarded-rows-reclaim-late-on-stripes.md). A holder and the steward died together, at a round trip of 2 ms. Callers whose waits were interrupted seem to have got in the repair's way, and the steward's seat was revoked only after 195 ms |
| No progress | `stewards/61000128` | The search's own, by its timeline, and not mended. Its lone steward outranks the senders, and leaves when it has had no parcel for a random time, often under a millisecond. At a round trip of 2 ms it kept deposing a sender that served, and leaving before it had read a parcel. No real steward is so impatient |
| No progress | `stewards/63000669` | Probably the same. The steward's seat changed lives every 55 ms while senders waited for their tied rows. It was not followed further |
| A reclaim takes 356 ms | `stewards/105`, of CI's own seeds | The product's, and the same known issue by its timeline. It shows only with [a fix that was taken out for it](bugs/brief-locks-still-miss-dead-leader.md) |
