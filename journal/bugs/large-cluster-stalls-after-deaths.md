# large-cluster-stalls-after-deaths

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** With 192 peers and eight deaths the sweep took seconds.

**Cause.** The baton brought in another sweeper every 60 ms, which was less than a pass took. Late peers were fenced, and each fence was swept like a death.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.LargeClusterStallsAfterDeaths`.

**Cost.** See that page.

**On real processes** ([method and figures](../one-sweeper.md#on-real-processes)), the longest reclaim was 304 and 409 ms in two runs, against 1,855, 1,871 and 2,214 in three before. A third run gave no verdict:
before anybody was killed, the cluster bore under a third of its load, for a reason that is not known.

**What is left.** The stall of seconds is gone, but even the median reclaim, 269 and 285 ms, misses the promised 250. The simulator's links have no bandwidth, so no test shows just this.
`LateReclaim.SlowLinkReclaimsLate` is the nearest.
