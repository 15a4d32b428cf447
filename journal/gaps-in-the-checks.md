# Gaps in the checks

A review listed twenty gaps in the tests, and twelve in the expected failures. A model worked through them, and ran the searches on fresh seeds. 

**Two of its commits are in the history but not in the tree:** 0d060d99, with the mix `tables` and the stricter checkers, and 5a3c5280, with the tables of calls. They came too late to be run with the other fixes, `tables` still fails on rare seeds, and the second accepts a segmentation fault. So what this page says of rows 3.4, 3.8 and 3.9, of three tests in 3.7, of the searches' own faults and of [the tables](#the-tables) holds only once they are picked up again.

## Weak tests

| Row | Gap | Now |
|---|---|---|
| 3.1 | Removals that no test notices | Partly. `survey.py` builds them all as switches, and runs only the tests that reach each. It found 91 catchers, which left 141. **CI does not yet fail if the count rises,** since the code was still changing |
| 3.2 | A reclaim that passes by its seed | Fixed: it keeps 250 ms on 100 seeds of 100 |
| 3.3, 3.5, 3.13 | The audit and the recorders | The audit has drills for retention, and [38 runs of it](flaky-tests.md#the-audit-after-stage-2) were traced. The rest is not done, nor are its parts of 3.4, 3.7 and 3.17 |
| 3.4 | The search's 250 ms, and `unavailable` | Fixed. `ReclaimTimer` runs from the revocation, and a fault only stops it for a while. `unavailable` needs a time-out, 2 s or a lost life, except from a source's opening, which ends with a plain read |
| 3.6 | No independent check of late fixes | Not done here: that is for testers |
| 3.7 | Epochs that the clock alone satisfies | Partly. Five more tests require a restore's margin. `grant_after`, `site.hpp` and `every_line_test.cpp` are as they were |
| 3.8 | No second `Table`, bound dataset or relay | The mix `tables` has the first two, though no removal has yet shown that it can catch a broken fence. The inspection covers `src/steward` but for `standby.cpp`. **The relay has no search,** since it is written on the sockets that the simulator replaces |
| 3.9 | Excuses of the search | A life may end itself in a close only after a time-out, and `sources` has the rule for patient visitors. A steward's needless revocation is **only counted,** as `steward.revoked_for_no_fault`: see below |
| 3.10 | Mailboxes on real sockets, and `remove_rules.py` | Not done, for lack of time |
| 3.11 | Models that never finished | Two pledges with two restarts now has. The office's model and `orders --peers 3` were not run |
| 3.12 | Stale catchers, and I1's one seed | Not done. The new catchers are all tests, and none is a search |
| 3.14 | A format's wait | Fixed: `Direct.OverwritingWaitsASecondForAHostThatDoesNotAnswer` |
| 3.15 | Changed scenes | Three are back: `ClockFloor.RisesAtARestartOfTheMajority...`, `Mirrors.LoseNothingIfOneIsKilledJustAfterAnother` and `StewardsOnMemory.AShortHeavyLoad...`. They assert what the design now gives. The bystanders' first phase is their old scene. The flips that `check` misses need a longer link in the format |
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
| 4.12 | Seven rows of the README still said "None yet", and the file of `large-cluster-stalls-after-deaths` still calls a plain test an expected failure |

## The tables

| Gap | Now |
|---|---|
| One failed allocation | A cell accepts a crash in the call. It accepts a hang or a denied change only if its call changes something, or is known to hang. A wrong error, half a change, a loss or a useless table fails every cell |
| A fault that need not strike | A cell that submits a large row must have an allocation refused |
| `StopInAnOutage`, half a change, and `FullDisk` | A stop must end every call, a change must be whole, and an error must be `no_space` or in doubt |
| A dataset's limit in Ways | Not done. A dataset may keep 2 MiB more than its limit, and these have 256 KiB |

## The long searches

They ran for 85 minutes on a crowded machine, at 9696fe52 and then with the first fix below. The swarms' seeds began at 51,000,000, 52,000,000 and 53,000,000, and the mirrors' at 5,000,000.

| Search | Runs in batches with no violation |
|---|---|
| `swarm`, 16 mixes | 35,825: from 1,800 to 2,600 of each, and 625 of `servers` |
| `fablock-mirror-search`; `--losses`; `--absences` | 2,800; 8,400; 2,680 |
| `spec/check mirror TERMS=2` | No violation with `ENTRIES=2 RESTARTS=1 OLD_COPIES` (28 million states), `ENTRIES=2 RESTARTS=2` (82), `ENTRIES=2 RESTARTS=1 PLEDGES=1` (28) or `ENTRIES=1 RESTARTS=2 PLEDGES=2` (87) |

A seed means something only for that code: 625ac190 with these changes of the simulator.

| Violation | Trial | Verdict |
|---|---|---|
| A sound column is called corrupt | `direct/52000326` | [The product's, and fixed](bugs/killed-steward-condemns-sound-column.md) |
| No progress, of three kinds | Seven trials | The searches' own, and fixed in 0d060d99 |
| The simulator ends a dead thread inside a destructor | `stewards/53006749`, and three of `tables` | The simulator's. Through servers it now waits longer first, but `tables/52007766` **still crashes** |
| A revoked `keep()` says that a block is damaged | `retention/52002344` | **The product's, and open.** It read the next owner's writes. `Holding::call` should ask whether its life has lasted before it passes on `corrupt` |
| A reclaim takes 310 ms | `stewards/52006043` | **The product's, and not fixed here.** It seems to wait out the dead stewards of three stripes in turn |
| The office changes the cargo as it lets go | `direct/52010100`, `direct/52011067` | **Not fully traced.** The second fails at 9696fe52 too. Its timeline has the same cargo on both sides, so the checker has probably missed a landing |
| A steward is revoked with no fault | `stewards/52009292`, `tables/53008244`, and four more | **Not traced** |
| `unavailable` after a time-out, beside a second table | `tables/52012628`, `tables/52013195` | **Not traced** |
| A peer only looks after four grants have passed it | `offers/52012574` | **Not traced** |
| `try_lock` needs over 8 accesses | `datasets/52013062` | **Not traced** |
