# creation-in-outage-keeps-catalogue

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A stripe falls silent in the middle of a creation. The catalogue stays locked until the outage ends, so nothing can be made, grown or removed.

**Cause.** The creation wrote the new domain's lock and column lines under the catalogue's lock, whose release had to stay behind those writes.

**What failed.** The first guess was to write the other stripe first, and commit on stripe 0 alone. That is needed, but it is unsafe by itself: if the catalogue is released, the late writes can overwrite the lock of the next domain at that index, which gives two owners.

**Fix.** The creation writes the other stripes first. If one is silent for 2 s, it leaves them *unsettled* in the root, unlocks, and waits outside. [Waiting with no lock](../waiting-with-no-lock.md) has the design and the other options. A growth does the same while it copies.

The first fix left a hole, which its own test showed once in five runs. The next creation begins by recovering the catalogue, and a second outage in that recovery kept the lock again.
That recovery now writes the other stripes first too, and can leave them unsettled anew. `Outages.ASecondOutageLeavesTheCatalogueFreeToo` tries each moment of it.

**Tests.** `test_creation_in_outage_keeps_catalogue`. `Outages.AnAbandonedCreationNeverOverwritesTheNext` cuts the creator off at each moment, and lets its writes land late or has it revoked.

**Cost.** The first change to an unsettled stripe rebuilds the catalogue, as after a crash.

**What the search found.** Every timeout in a plan was at first followed by a rest of 50 ms. The search's brief timeouts then kept a creation from ending (`swarm/capacity/11/3/1000`). It now rests only while a server is silent.
