# old-machine-ousts-moved-mirror

State: fixed.

Found by a model that tested the servers.

**How it showed.** A mirror was moved, with no file. When its old machine booted, that took the number back half of the time.

**Cause.** A blank mirror's first start tied with its predecessor's, and won by its random number. So it never learnt of a predecessor, and counted no
move.

**Fix.** A mirror asks both others before it makes a start. See [Founding, and the loss of two disks](../founding-and-losses.md).

**Test.** `Losses.OldMachineOustsMovedMirror` in `tests/mirror/losses_test.cpp`.

**Cost.** One more exchange of reports at a start.
