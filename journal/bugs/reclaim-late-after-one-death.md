# reclaim-late-after-one-death

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** With 32 peers submitting 100,000 rows a second through mirrors 4 ms away, a victim's columns stayed held for up to 400 ms.

**Cause.** Every survivor swept a share, the baton then took two more round trips, and every submitter repaired too.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.ReclaimLateAfterOneDeath`.

**Cost.** See that page.

The case on real processes needs about 12 idle cores, and gave no verdict at a load average of 120 to 150. It has not been seen to pass on this code.
