# full-disk-grow-never-ends

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** `fablock grow` through a server retried for ever when the copy did not fit, and took the room that other columns' appends needed.

**Cause.** The same as [full-server-grow-never-ends](full-server-grow-never-ends.md), which another tester found at the same time.

**Fix.** See there. The command now exits with 73.

**Test.** `FullServer.FullServerGrowNeverEnds`.

**Cost.** See there.
