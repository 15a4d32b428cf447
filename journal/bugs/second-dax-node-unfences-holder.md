# second-dax-node-unfences-holder

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A container had its own node for a DAX device. Its joiner and a neighbour took one seat together. The loser marked the
life as detached, so the winner was later revoked without being killed, and hundreds of kilobytes of its write landed under the next owner.

**Cause.** A seat's occupant was guarded by a kernel lock on the node's inode.

**Fix.** A latch in the memory itself takes the place of that lock. [suspects.md](../suspects.md) has the options.

**Test.** `Suspects.SecondDaxNodeUnfencesHolder` needs no guest: a filter of system calls grants every kernel lock, as separate nodes would,
and four joiners race for 200 lives. `Suspects.AJoinerKeepsItsLatchWhilePausedAndLosesItOnceDead` covers the rest.

**Cost.** 64 KiB of the control plane, which were free. No migration.

The tester's script chose its moment by `/proc/locks`, where there is now nothing to see. It was run with a look at the latch instead.
