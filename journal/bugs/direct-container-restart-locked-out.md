# direct-container-restart-locked-out

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A container on `direct` was killed and started again. It was refused a seat for good, and its old lock stayed held.

**Cause.** The only proof of death was a process number, which means nothing in a new PID namespace.

**Fix.** A seat's process shows its presence by a lock that ends with its address space: see [presence.md](../presence.md).

**Test.** `test_direct_container_restart_locked_out`. `test_direct_paused_container_is_not_taken_for_dead` guards the other side.

**Cost.** It is not fixed on an overlay, or where the new container has a new node of a DAX device. Those still need a fence from another
host's name.
