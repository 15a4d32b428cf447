# direct-container-restart-locked-out

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A container on `direct` was killed and started again. It was refused a seat for good, and its old lock stayed held.

**Cause.** The only proof of death was a process number, which means nothing in a new PID namespace.

**Fix.** A seat's process shows its presence by a lock that ends with its address space: see [presence.md](../presence.md).

An overlay maps the file beneath it, so there a descriptor holds the lock instead. The test then failed once on an ordinary file, which showed that [a presence lingers](../presence.md#it-lingers) after a young process. A joiner now gives
one 3 s to go before it refuses. That made a test of 60 living twins take three minutes, so it stops waiting if the host's pulse moves, which files now have too.

**Test.** `test_direct_container_restart_locked_out`, on a plain file and an overlay. `test_direct_paused_container_is_not_taken_for_dead` guards the other side on both.

**Cost.** A joiner that meets a paused container under its host's name is refused 3 s later.

**Still open.** A new mount of the overlay, a new node of a device, and NFS. Locks belong to a mount's or a node's own inode, so the old one's cannot be seen, and a paused container there looks just like a dead one. They need a fence from another host's
name. A robust futex in the region would cross all three, but the kernel marks it when one thread has died, while the others may still be running. `test_direct_container_restart_on_a_new_mount_locked_out` shows it.

We then tried that futex in a small program of its own, with three threads that never stop storing. `membarrier(GLOBAL)` after the mark should close the gap, since every thread has SIGKILL pending by then. In 300 kills on a crowded machine no store came after the
barrier, but none came after the mark either, so that shows little. It was left out for three reasons that the program does not meet. A hole that a dying thread is punching lands later still. The kernel marks the word if it holds the dying
thread's number, which a later occupant in another namespace can have too. And a filter of system calls can end that one thread alone. Each would give two owners, to spare a refusal. A bind mount of the file or device keeps its inode, and needs none of this.
