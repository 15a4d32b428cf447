# large-cluster-stalls-after-deaths

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** With 192 peers and eight deaths the sweep took seconds.

**Cause.** The baton brought in another sweeper every 60 ms, which was less than a pass took. Late peers were fenced, and each fence was swept like a death.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.LargeClusterStallsAfterDeaths`.

**Cost.** See that page.

The case on real processes needs about 12 idle cores, and gave no verdict at a load average of 120 to 150. It has not been seen to pass on this code. A sweep takes about nine round trips, so 250 ms is out of reach once one takes over 25 ms.
