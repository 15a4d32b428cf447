# Changed tests of format 6's stage 4

This is model-read. A model that wrote none of it read d64e2f79 and 8d6a789b, and the changes from there to 230a7202 in `tests/`, `sim/`, `audit/` and `bench/check/`. `spec/` did not change. It also read the changes to the manual's existing pages and to the known issues, but not the rewritten changelog or the new and rewritten pages for pipelines and monitoring.
It ran only what is named below. [An earlier entry](changed-tests-in-stage-4.md) is of format 5.

**One checker became laxer, in runs where retention overtakes a follower. One seed of the search passes only because its schedule moved.** We found no other assertion that was weakened to pass.

## The benchmark's reconciler

The change is 20e2bee8, which ca29e4f8 records. A follower took a row for acknowledged once its writer was 131,072 rows further on, and so accused honest runs. It now sums a row early only if the writer has vouched that its whole block was answered, with no doubt. All other rows wait for the accounts.

| Case | Verdict |
|---|---|
| No row was dropped unread | As strict. A lost, doubled, misplaced or refused row still fails, and each has a test among unanswered rows. The one deleted test asserted the false accusation |
| A refused row lands among unanswered ones | Stricter. Their number was checked, and now each one's identity is, for a writer's last 2 million rows |
| Any column had a row dropped unread | **Laxer.** The whole run goes without the check that a joint row in doubt is in all its columns or none |
| That column itself | **Laxer.** Its short rows are not checked, and a writer's last rows may be missing behind a gap |

A gap does make those checks unsound for its own column. The first is given up for more columns than it need be, and the manual now says so.
Two weaknesses are older. Any advance of a column's head counts as retention, with no look at its limit, and the run still exits with 0. And a run in parts never checks that a joint row in doubt is whole. So a run has verified every row only if `rows_dropped_unread` is 0.

## The search

`swarm --runs 300 --mix growth` is new in CI. Its seed 292 failed on promise 5, and [passes again only because a later change moved its schedule](convoys-of-the-mix.md#a-seed-that-the-round-moved). Its author read the failure as a miscount by the checker. We did not replay it, and nobody has mended the count.

## Other changes

| Change | Verdict |
|---|---|
| `Quotas.RefuseWithTheRemedyUntilTheyAreRaised` grows by a quarter as much (d64e2f79) | The refusal is stricter. The later success shows less, since it no longer takes a domain as large as the first quota |
| The search's scenarios are split in two functions (d64e2f79) | The same scenarios, in the same order |
| Three tests pause other leaders until mirror 0 wins (8d6a789b, 430d2d87) | Their assertions are the same. They no longer show on real processes that the preferred mirror takes the lead back. Simulated scenarios do |
| The simulator leaves holes where a format for servers writes nothing | Kinder than before, and true of a real file. The product now calls other garbage damage, which new tests show |
| The simulator's forced timeout pays only its own fabric's debt | Stricter |
| The audit lets a `submit_all` share an epoch only within one stripe | Stricter, with a test |
| `FullMachines.TheHeaviestStripeTakesTheBestMachineAndALighterOneMakesWay` and parts of `WorkShares` are deleted | Their rule is deleted |
| `test_usual_stripes.py` has 12 stripes for 24, and asks for 800G for 400G | It follows the new default |
| The removal "wanted: ignoring !waiter" has left `catches.json` | Its line is gone |
| `test_links.py` has the index link every page, and the README link the index | As strict |
| `RowForSeveralColumns.DoesNotHoldTheBusiestWhileItWaitsForAnother` watches for 1.5 s, not 0.3 | Stricter |
| Damage among blank slots tries every 17th kind | These cases are new, and the old ones try every kind |
| Steps that several tests share became functions | They do what they did |

Three expected failures are new, each with its row among the known issues: a damaged journal halves a joint row, small numbers pass for a blank slot, and an import of a changed copy doubles rows. Two rows left that list, with their fixes and tests.

## Promises that became narrower

- Beside a busy disk, the preferred mirror may never take the lead back. The rule is old, and the manual had left it out.
- An `append` behind rows that have waited 100 ms stays with its sender and times out, where it took the lock. In a crowd it is not sent again in its last 50 ms, which widens an exception to its fairness.
- `join_timeout` does not wait for a seat that a live peer has. Only the words changed.
- An import refuses a changed file only if its path or its first row is the same. The manual had promised it for any changed file, and the program had kept it only for the same path.
- The heaviest stripes are no longer promised the best machines.
- The manual no longer says that any of a server's ports reaches all of its stripes.
- The known issue of the mixed load starts at 1.5 million rows a second, where it said 2.

## Tests that could fail by luck

- The three that force elections need mirror 0 to win one within their patience. The two in Python passed as three copies on three cores, at a load of about 100. So did the new and changed tests of a drain. That is a small sample, and mirror 0 may have led anyway.
- A whole audit fails if [its forgery for `lost-lives`](check-of-stage-4.md#the-older-recorders) is excused in all four of its tries. That is not new.
- `test_the_readme_is_short_before_its_known_issues` has no luck in it, but a few more figures in the README would fail it.
