# reclaim-late-after-mass-death

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** When half of 64 peers were killed and started again, their domains stayed held for over a second.

**Cause.** As for [one death](reclaim-late-after-one-death.md), and each join made a batch of repairs start over.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.ReclaimLateAfterMassDeath`.

**Cost.** See that page.

The case on real processes needs about 12 idle cores, and gave no verdict at a load average of 120 to 150. It has not been seen to pass on this code.
