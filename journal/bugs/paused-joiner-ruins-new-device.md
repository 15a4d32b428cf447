# paused-joiner-ruins-new-device

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A process was paused while it took a seat. The device was formatted for more peers. The process went on, and wrote its
seat over the new revocations, so every append was refused.

**Cause.** The format waited for occupants, and a joiner is not yet one. The joiner did not look at the pool again before writing.

**Fix.** The format now fences whoever holds a seat's latch, and a joiner looks for a format once it has the latch.
[suspects.md](../suspects.md) has the argument, and two narrower windows that remain.

**Test.** `Suspects.PausedJoinerRuinsNewDevice`, on a file, which takes the same steps.

**Cost.** A format kills a paused joiner of its own host, and needs the fence command for one of a host with no other peer.

The tester's script was changed as for [second-dax-node-unfences-holder](second-dax-node-unfences-holder.md).
