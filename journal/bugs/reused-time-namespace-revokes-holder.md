# reused-time-namespace-revokes-holder

State: fixed.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** A holder with a lease of 60 s was paused for 1.4 s, and the second of two `run -n` revoked it. Each ran in a new time namespace, with another offset.

**Cause.** The fix of [stateless-tries-never-free-silent-holder](stateless-tries-never-free-silent-holder.md) has tries share what they saw, with the name of their clock. That name was the boot and the namespace's inode number, which the kernel
gives to the next namespace as soon as one ends. That fix's own test could pass through this bug.

**Fix.** The name includes the namespace's offsets.

**Test.** `test_reused_time_namespace_revokes_holder`, which fails without the fix.
