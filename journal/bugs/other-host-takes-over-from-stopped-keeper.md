# other-host-takes-over-from-stopped-keeper

State: fixed for a debugger of the keeper alone. If none of the three processes can run, no fix is possible.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A debugger held the keeper of a `fablock run`. A peer in another container took the lock after the lease, and the command ran on.

**Cause.** Only the keeper, or a peer that can see the command, can end it.

**Fix.** The reaper looks at the keeper eight times in a lease. If a debugger has held it for six looks in a row while its command ran, the reaper kills the command. It spares the keeper, whose corpse only the debugger could collect, and which peers would then wait for. It does not freeze the command, since the keeper would not know to thaw it.

**Cost.** The reaper wakes eight times in a lease. A job no longer outlasts a long debugging of its keeper, even with no rival, and it ends with status 137 and no message.

**What is left.** A keeper that stands still in another way, as in a write to a frozen disk, while the reaper could run. Its own thread for processes usually freezes the command then. Nothing was built for the rest.

Nothing covers all three processes. To another host, that looks the same as a machine that has lost its power: the same beats, and then none. That host must take over in the one case, and so does in the other. The command's own calls to fablock are fenced. For anything else that it changes, it must pass on its epoch.

**Tests.** `test_a_keeper_under_a_debugger_has_its_command_killed_by_the_reaper`. `test_other_host_takes_over_from_stopped_keeper` keeps the old scene, and one in which the reaper is held too. Both are expected failures that may pass, since the reaper has only its clock to be in time by.
