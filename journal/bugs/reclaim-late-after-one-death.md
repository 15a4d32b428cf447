# reclaim-late-after-one-death

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** With 32 peers submitting 100,000 rows a second through mirrors 4 ms away, a victim's columns stayed held for up to 400 ms.

**Cause.** Every survivor swept a share, the baton then took two more round trips, and every submitter repaired too.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.ReclaimLateAfterOneDeath`.

**Cost.** See that page.

**On real processes** ([method and figures](../one-sweeper.md#on-real-processes)), none of 30 deaths in three runs was late, against 14 before. The longest reclaim of each run was 169, 175 and 141 ms, against 380, 386 and 398.

**Later.** [Fewer round trips and bytes](../fewer-round-trips.md#round-trips) cut the sweep from 9.5 round trips to 6.5, and the news of a death from 3 to 2. `PromptReclaim.TakesSevenRoundTrips` counts them.

**What is left.** One death is still reclaimed late on a link of over 20 to 30 ms, by who revokes it (`LateReclaim.SlowLinkReclaimsLate`, an expected failure). That page proves that some link is always too slow.
