# lone-survivor-frees-200000-late

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** By path, a peer that holds 200,000 domains is killed. The only survivor takes 1.1 to 4.4 s to free them.

**Cause.** Each domain is repaired by itself.

**Fix.** Callers already repaired for themselves, but a peek called the domain clean until the sweep came. Now [nobody waits for the sweep](../dead-at-once.md). The sweep itself takes as long as before, and `status` says "orphaned" until then.

**Tests.** `DeadHolder.LoneSurvivorFrees200000Late` and `LongSweep.LoneSurvivorWithOneCoreReclaimsLate`, in both of which the sweeper never runs.

**Cost.** A peek with no seat makes a few more reads.

**A correction.** We first called this fixed, and turned the expected failure for the sweep into a plain ceiling. An independent reader pointed out that promise 4 also covers the domains that nobody asks for, and the sweep is no faster. That expected failure is back.
