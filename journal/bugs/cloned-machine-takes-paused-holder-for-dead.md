# cloned-machine-takes-paused-holder-for-dead

State: fixed, wherever the hardware shows a difference.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** Two guests shared a DAX device, and had one `/etc/machine-id` and host name. The first was paused in a write. The clone took it for an earlier boot of itself, and 378,240 of its bytes then landed over the new owner's.

**Cause.** A machine was known only by things that a copy of its disk has too.

**Fix.** The same word of the seat now has 24 bits of that name, 20 of the firmware's UUID and 20 of the lowest permanent address of a network card. The UUID decides if both sides could read it, which only root can, and otherwise the card does. A seat that 0.4 wrote is still known by the name alone.

**Tests.** `test_cloned_machine_takes_paused_holder_for_dead` on the guests, and the `Machine` suite. The guests have no network card, so only the suite tests that rule.

**Cost.** A host that crashes and comes back with other hardware is refused until another host revokes its peers. So is a host that crashes and comes back with 0.4. A join reads a few files of `/sys`.

**Options.** One hash of all three would have refused a restart whose first peer was of another user than the last.

**What is left.** If a process can see neither sign, a clone beside a paused original and a restart give it the same files and the same bytes in the region. It must take over in the second case, and so does in the first. A seat's latch has only a part of the boot's id, so a clone can still take it from an original that is paused within the few stores of its first join.
