# lost-mirror-elects-lagging-one

State: fixed.

Found by a model that tested the servers.

**How it showed.** Mirror 2 was cut off from the leader, and lagged. The other two came back empty, one voted for it, and the stripe served without
its latest rows.

**Cause.** Only the candidate looked for two losses, and it had heard of just one. The voter knew of both, and asked only its floor, which the losses
had set to zero.

**Fix.** Voter and candidate ask the same `Census`, each of its own reports. A report stands until the next, also across the sender's restart. The
same kind of mistake let two empty mirrors follow a paused, deposed leader with no vote at all. See [Founding, and the loss of two
disks](../founding-and-losses.md).

**Test.** `Losses.LostMirrorElectsLaggingOne` in `tests/mirror/losses_test.cpp`, and two tests of lost disks in `tests/mirror/rules_test.cpp`.

**Cost.** None.
