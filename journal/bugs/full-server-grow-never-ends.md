# full-server-grow-never-ends

State: fixed.

Found by a model that tested the core.

**How it showed.** `fablock grow` through a server with a nearly full disk never ended, and was revoked hundreds of times. The library's `grow()` gave
the transient `revoked`.

**Cause.** The refusal ended the life, and the steps that tidy up threw `revoked` over the copy's `no_space`.

**Fix.** The copy is completed before the growth goes on, and its `no_space` is what the caller hears.

**Test.** `FullServer.FullServerGrowNeverEnds`.

**Cost.** The one try still [ends a life](refused-write-ends-served-life.md). So it cannot erase the part that it has copied, which stays until the
next change of the catalogue.
