# What was added to changed-tests.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

The mix `helpers` failed at first on order, not on the fence. A bound append may pass the rows at or behind another thread's `submit_all`, as the manual says. The book allows that

## Stage 4

| Test | The rule that changed | What it does now |
|---|---|---|
| `Columns.AnAppendTouchesOnlyItsOwnLinesAndReadsNothing`, `Submits.AnIdleColumnCostsWhatALockedAppendDoes` | A writer rings the followers' bell once in 400 ms | They make the same counts after a first row. `Columns.AWriterRingsForFollowersOnceInAPeriod` counts the rings |
| `Footprint.OverANetworkShrinksToWhatIsHeldAndOnMemoryNever` | A busy life blanks its footprint on memory too | It expects that, and then that the footprint is written again with every domain |

A model that wrote none of the code read every change to an existing file of `tests`, `sim`, `audit` and `bench/check` from 82d99659 to 0de14b63. It ran none of them.
`removals.toml` only gained lines, which it did not read. No test was deleted, and no seed or limit of an existing search changed.

| Change | As strict as before? |
|---|---|
| The two counts of accesses above | Yes, together with the new test, which pins the ring at one access. Nothing counts the accesses of a first `submit` |
| `Footprint.OverANetworkShrinksToWhatIsHeldAndOnMemoryNever` | Yes. The new rule is checked for every domain |
| `catches.json` | **No.** Seven entries went with no replacement, though their steps were only moved or reworded: five of `format_table`, the `complete()` of `read_as_owner`, and `kGrantsPastALook`. The tests that caught them remain |
| `OfficeSpace.IsGenerousInALargeRegion` | Yes. It has the same numbers for 64 fixed seats, and `Banks.LeaveTheFirstSeatsAllThatAnExplicitLimitGivesThem` holds the default region to them |
| The simulator's checker asks for no dirty notice after a holder that was a reader or was waiting for readers | Yes where nothing is shared. It takes the library's word for that state, and does not check that the domain has had a reader |
| The checker does not bound a reader's accesses before it announces itself | Yes for every older call |
| `try_all` allows one more access for each seat | Yes in the older mixes, since it needs a setting with readers and a shared record. Where seats open as needed, it allows for unopened seats too |
| `ReignBook`, `Witness`, `read_all` and `end_term` in the search | Yes. The new branches need a shared guard, and `end_term` keeps both older checks |
| Each simulated backup is also resized | Stricter |
| The audit's checks of causes, deadlines, access and peeks | Yes. They only gain the new calls. The C++ clients now spend some of their turns on shared holds, and so fewer on each older call |
| `test_the_readme_links_every_page` became `test_the_index_links_every_page` | Yes, of the manual's new index. Links in subfolders are now checked too |
| `test_manual.py` does not run a Python block that names its file | Such a block runs only if its page's commands run it. The test is otherwise stricter, since it checks output and refuses fragments |
| `shared_test.cpp`, `banks_test.cpp` and `resize_test.cpp` are left out under ThreadSanitizer | Yes. They are new files |
| `raft_test.cpp`, `every_seat`, the sizes of `OfficeMap`, and paths of pages | Yes. Only the calls' forms changed |

The other changes add tests or assertions. `tests/install/released/` says that it has each release's manual, but has only that of 0.1.0.
