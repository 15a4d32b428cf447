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

Even the median reclaim, 269 and 285 ms, missed the promised 250.

**Later.** With [fewer round trips and bytes](../fewer-round-trips.md), 8 deaths among 192 simulated peers on that link took at most 123 ms if they held 168 domains, with no load. That scene takes a minute to set, so
`ManyDeaths.LargeClusterStallsAfterDeaths` has a third of the peers on a third of the link. It passed before those changes too, so it does not show what was late on real processes, which have not been timed again.

**What is left.** `ManyDeaths.LargeClusterStallsAfterDeathsThatHeldThousands` now passes. It is still late if [hundreds of peers each hold hundreds of domains](hundreds-of-peers-reclaim-late.md).
