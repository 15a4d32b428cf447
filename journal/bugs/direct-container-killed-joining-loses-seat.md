# direct-container-killed-joining-loses-seat

State: open.

Found by a model that tried to break the fixes. The latch is new. The release locked out every restarted container.

**How it showed.** A container was killed while it held a seat's latch: about one blind kill in 40, of a program that only opens and closes tables. That seat was lost until a restore.

**Cause.** `SeatLatch::free_if_abandoned` cannot see into another PID namespace, and [presence](../presence.md) is taken only after the latch.

**Not fixed yet.** A joiner could show a presence before it takes the latch. The word would then have to say which node of a device that presence is on, and has no bits to spare.

**Test.** `Suspects.DirectContainerKilledJoiningLosesSeat`, an expected failure.
