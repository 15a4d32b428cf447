# blank-slots-slow-submit

State: fixed.

Found by a model that measured what the fixes cost.

**How it showed.** `fablock-bench --fabric shm --api submit --seconds 2` had a p99 of 13 ms, against the release's 0.2, and its top rate fell from 2.7 to 2.2 M/s.

**Cause.** [The fix for zeroed verdicts](damaged-verdict-looks-like-none.md) took a blank slot for doubt, and every slot of a new region was blank. So each parcel that a hold left untaken, until its slot had had a verdict, started a task that
waited for the column's lock in the ordinary way. Such a waiter ends the serving hold, which leaves more parcels untaken.

**Fix.** Holders rule their slots before they serve, so only damage leaves one blank. The search stays, for that case.

The machine was too busy for times, so we counted. Three runs of that command made 249, 445 and 695 searches with the ruling switched off, and none with it. In the simulator, with `--rate 2800000 --seconds 0.02`:

| Code | Rows a second | p99 |
|---|---|---|
| The release | 2.81 M | 44 µs |
| Before | 1.43 M | 1,999 µs |
| After | 2.81 M | 56 µs |

That is seed 1. Seeds 2 and 3 did not collapse before either.

**Test.** `Offers.AFirstParcelThatNobodyTookCostsNoSearch`.

**Cost.** That of the ruling.
