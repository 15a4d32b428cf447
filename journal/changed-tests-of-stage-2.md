# The changed tests of stage 2

This is model-read. A model that wrote none of the code read every change since 205346bb to `tests/`, `sim/`, `spec/` and `audit/`, and to the README, the headers and the manual. `bench/check/` and the shim did not change.
It ran only the tests that it mended, and listed the removals of both versions. Every other verdict is by reading.

## Mended

| Test | What was wrong | Now |
|---|---|---|
| `CrowdedFailover.ThatIsPlannedCostsEachLinkOneCall` | It was made to wait a second before its fault, because it counted 101 calls for a limit of 100 | The wait is gone, and it passes. Its margin may be as small as it was |
| `LeavingTheQueue.*` | They lost the pause of an append that leaves the queue, and [their list](no-offers.md#tests-that-changed) did not say so | The pause is back, and they pass. It may never strike, now that no holder serves |
| `StewardsOfMirrors.ASpareTakesTheOffice…`, which is new | After a timeout it would have killed whichever process it had looked at last | It fails instead |

## Promises that became narrower

| Promise | Now | The changelog |
|---|---|---|
| **At most N grants pass an `append`** | They count only from when the steward is in the queue and has the row, and [three exceptions](../docs/stewards.md#loans) remain, one of 2N. The search checks this only from a loan until a repair | Was silent. It now says so, and a known issue has the exceptions, with no test |
| Among 128 peers, the grace after a slow answer was 1 to 3 s | It is 3 s | Was silent, and now says so |
| A follower reports damage | That of an idle domain may go unreported until its next row | Was silent, and now says so |
| A peer that is taken for dead during an outage worked on until that ended | It loses stripe 0 at once | Was silent, and now says so |
| `fablock check` names damage to the old mailboxes' tables | It no longer reads them | Was silent, and now says so |
| A silent peer is revoked after its lease | In a crowd, one that holds nothing has 10 s | Says so |
| `submit` waits for no other peer | On memory it may queue for 0.3 ms | Says so |
| A change that is bound to a guard needs only its own stripe | The first needs the guard's too | Says so |
| A relay needs no secret | It needs one | Has the upgrade step |

## Known issues that left the README

| Issue | Is it ended? |
|---|---|
| Lockers that leave no gap keep rows out | Yes, in the simulator. Its test keeps its limit of 250 ms, and also forbids a row to take the lock |
| Dozens of grants pass a guarded append | Its test passes with the same limit. The first row of the table above is what remains |
| An append that leaves the queue starts at the back | Its cause went with serving. The row also named servers, and its test runs only on memory |
| A holder dies while a stripe is out | In part, and a narrower row says so. Its expected failure shows stripe 0's outage, but not a wide hold |

One open bug has neither a row nor an expected failure. Two seeds beyond CI's find [a `lock` that times out too late](loans.md#what-is-left).

## Laxer, and left so

| Change | Verdict |
|---|---|
| `test_second_revoke_misses_offered_row` is deleted | Its promise remains: `fablock revoke` must not succeed while a steward may commit an earlier life's row. No scripted test was found for that. Only the audit's `revoke_sender` comes near |
| Nine removals in `lock/` lost their catchers when their lines were renamed or changed, and were dropped from `catches.json` | Five are now in `read_turns`. The others are in `waiter_in`, `needs_repair`, `any_slot_accounts_for` and `pass`. The tests that caught them remain. In all, 47 new or renamed removals have no known catcher, and no list names the nine |
| `spec/office/columns.pml` forgets that the office is the holder, if it withdraws from a record that is not delegated | It is for damage that hides a hand-back, but applies in every search of the office. No list names it |
| The audit no longer asks that a steward commit any row in its four streams on memory | [Listed](no-offers.md#tests-that-changed). So those may never meet a row that another process holds, and they should be made to |
| Two tests of `SlowMachines` steal 25% from the leader that must stay, where they stole 40% | The rule [changed on purpose](slow-leaders.md), and the manual with it. It is still a fault test's workload that changed |
| `ShortcutPastRepair.OfTwoCallers…` asks for at least two repairs, and not exactly two | One caller could now make both, and the scene would pass for set |
| `StewardsDataset.IsPackedWithNoBounceAndNoLock`, which is new, fell from ten packings to two | It had made nine. Its rows could not fit without packing, so little is lost |
| `Offers.DamagedRecordStrandsOffer` went with offers | It got no twin for a steward. Its entry in `bugs/` still names it, as do three others their deleted tests |
| In the new mix `outages`, the 2 s without progress count from the outage's end | It is needed there, and touches no other mix. No list names it |

## Changed, and right

- `FailedSmallAllocation.AbortsNoBackup` accepts one `revoked` after a shortage, and then repeats the same allocation. It cannot loop, and the last backup must succeed. But [its cause](bugs/backup-test-met-a-life-that-a-shortage-had-ended.md) is known only by reading, and the manual does not say that a shortage of memory can end a life.
- `tests/times.json` raised no time. It gained five models, and lost or renamed entries with their tests.
- The checker lets a successor in once a life is revoked on the domain's stripe and on stripe 0. It holds the old owner to that too, and has a new bound for the office.
- `AnothersDomain.IsNoLeftoverIfItsOwnerWasServing` was deleted once it failed. It tested a shortcut for a holder that serves, whose bit has another meaning now.
- Apart from the above, the lanes' lists match the changes. They leave out only renamings, fixtures and added cases.

## New tests that could fail by luck

No new test has an upper bound on a real time. These depend on the product's own timers, and each passed in a CI run on a crowded machine.

| Test | What would fail it |
|---|---|
| `Relay.ThatLacksTheSecretSaysSoAndIsDoneWithout` | Its caller gives up after 100 ms. A stall that long in the greeting might keep the relay from seeing the cause |
| `Relay.CarriesManyClientsOnOneConnectionThoughOneStopsReading` | Two stalls of 500 ms, each of which makes a trunk. It no longer tries again |
| `test_mirrors_change_their_key…` | A mirror that has not yet read the file again becomes the leader just before the last `ls` |

Some simulated tests pass only by their seed, so any change of timing can turn them red. Their owners found that of `BackupsPause.DoesNotGrowWithTheBusyColumnsOfDistantMirrors`, which failed for two seeds of twelve. `LightLoad.LostRepliesStallStripe` has about 25 ms to spare.
