# The changed tests of format 6

A model that wrote none of the changes read them, from the release bdf3a155 up to 353c2657. It asked of each whether it is as strict as before.
It built nothing and ran no test, so each verdict is by reading. Where a find was run, its owner ran it.

## What was read

- Every change to an existing file in `tests/`, `sim/`, `audit/` and `bench/check/`. `spec/` and the shim did not change, and no test was deleted.
- Every changed sentence of the README and of `docs/`.
- The removals, by listing those of both versions and comparing them with their catchers.
- The new tests, more quickly. None asserts nothing. Few use real time, and a slow machine only lengthens what those measure.
- The new source, by a search for environment variables and switches. It has none.

## What was laxer

| Change | Why it was laxer | What became of it |
|---|---|---|
| `StewardsOnMemory.ComeForAHotColumnAmongColdOnes` was no longer an expected failure | It judged 0.6 to 1 s of its load, where it had judged 1 to 2 s. So it ended just before the demand for stewards lapses | **The bug was not gone.** Three further seconds are now judged, and are late. That part is an expected failure with the old limits, and the README has it again |
| The search of cells | Three writes in four changed only two bits of the payload, in every run. So a mixture of two whole writes was mostly a valid payload | Mended. Each seed runs the old trial, and then the one with quick writes |
| `catches.json` | A transaction's write of its rows, and the fresh read of a frame past the tail, lost their catchers when their lines were rewritten | Both are listed again |
| `test_a_mix_under_faults_breaks_no_promise`, which is new | A column whose follower misses a row is no longer checked for lost rows, and the run still passes | The test now demands that none was missed. Any other mixed run must be read together with its `rows_dropped_unread` |

## Promises and limits that became narrower

| Change | What became of it |
|---|---|
| A dense column ends after 16 PiB, not 128. A short frame has one checksum of 30 bits, where a frame had 64 and 32 | Both stay. The changelog now says so |
| From 128 seats, the steward beside a leader may be silent for 220 ms, not 50. That could have used up most of a reclaim's 250 ms | It stays. `LateSteward.ALargeRegionsPausedStewardDelaysNoReclaim` now demands a reclaim within 200 ms behind such a steward |
| The known issue of appends that keep a steward out had left the README, while the manual said that lockers still can | The README has that remainder, with the expected failure `CrowdOfSenders.LockersThatLeaveNoGapDelayRows` |
| A peer may queue 64 MiB, not 32. An `unlock` on memory may wait 20 ms. Any message of ext4 makes an unclosed file need a restore | They stay, and the changelog already had them |

## What was doubtful

- **`LateSteward.GuardedRowsReclaimLateOverSlowRoundTrips`** takes the worst of three round trips, where it had one. That workload was changed to keep an expected failure failing. The ceiling is the same and covers all three, so it is no laxer. [no-fall-back.md](no-fall-back.md) now has the reason.
- **The simulator tells a mirror exactly how long it has stalled**, and how much time was stolen. The tests of slow leaders therefore check the rule and not its measurement, which has only two small tests of its own. On real machines, two forms of the rule did worse than fixed leaders while those tests passed. The reader saw no such run of the third.
- **Two known issues have no test.** One needs 44 machines, and the other hundreds of processes. `SlowMirrors.RowsForManyColumnsFallBehind` stood for the first, and now passes with its old limit.
- **The known issue of 256 peers and 65,536 columns by path left the README.** The only figure that the reader found for that load is [the prototype's](waiting-on-memory.md).
- **The audit excuses a `column_full` a little sooner in a dense column.** It counts each row of the refused submission as a long frame with a link, which is 24 bytes more than a short one takes. That stays.
- **`LongSweep.HundredsOfPeersEachHoldHundreds` fails at 353c2657.** Its seed and its limits are unchanged, and the release [passed it by luck](bugs/hundreds-of-peers-reclaim-late.md). Whatever is done about it later has not been read.

## What is as strict

- **The checker no longer awaits the reclaim of a domain that has been reclaimed.** It skips a domain only if the record is already past the grant. It had used that same condition at a revocation and at the end of a run.
- **The benchmark's reconciler** judges as before if it has the accounts from the start. If they come late, it takes old rows for acknowledged, and the digests still expose one that was refused. Its tests run both ways.
- **Tests that counted positions in lines** now count words, or have longer rows so that a frame still takes 64 bytes. The audit and the model in `tests/ways` work out a short frame's size themselves.
- **The salvage's test** excuses a row whose header lies on the page before. Only a short frame can be such a row.
- **`LongQueue.WaitersFarFromTheFrontLookSeldom` and `HotColumn.AppendsKeepTheStewardOut`** were expected failures, and keep their scenes and their limits.
- **The former expected failures of [format 5's losses](losses-left-by-format-5.md)** keep their cases, and each narrower issue has an expected failure of its own.
