# other-host-takes-over-from-stopped-keeper

State: open.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A debugger held the keeper of a `fablock run`. A peer in another container took the lock after the lease, and the command ran on.

**Cause.** Only the keeper, or a peer that can see the command, can end it.

**Fix.** None has been built. The reaper could watch the keeper and freeze the command, which would cover a debugger of the keeper alone. Nothing covers all three processes. To another host, that looks the same as a machine that has lost its power: the same beats, and then none. That host must take over in the one case, and so does in the other. The command's own calls to fablock are fenced. For anything else that it changes, it must pass on its epoch.

**Test.** `test_other_host_takes_over_from_stopped_keeper`, an expected failure.
