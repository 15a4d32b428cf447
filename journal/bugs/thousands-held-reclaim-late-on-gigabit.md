# thousands-held-reclaim-late-on-gigabit

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** The dead held about 8,000 domains or more on one server at 1 Gbit/s. Freeing those that nobody asks for takes longer than 250 ms.

**Cause, by reading.** The sweeper repairs each domain by itself, at over a kilobyte of traffic each.

**Fix.** Callers already repaired for themselves, but a peek called the domain clean until the sweep came. Now [nobody waits for the sweep](../dead-at-once.md). The sweep itself takes as long as before, and `status` says "orphaned" until then.

**Tests.** `test_thousands_held_reclaim_late_on_gigabit`, where nobody sweeps, and `LongSweep.ThousandsHeldReclaimLateOnGigabit`, where callers and readers share the link with the sweep of 24,000 domains.

**Cost.** A peek with no seat makes a few more reads.

**A correction.** We first called this fixed, and turned the expected failure for the sweep into a plain ceiling. An independent reader pointed out that promise 4 also covers the domains that nobody asks for, and the sweep is no faster. That expected failure is back.
