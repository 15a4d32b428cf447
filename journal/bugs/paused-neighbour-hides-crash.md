# paused-neighbour-hides-crash

State: fixed.

Found by a model that tested the core.

**How it showed.** Of three peers on one host with leases of 60 s, an idle one was stopped and the leader killed. The standby waited for the whole lease.

**Cause.** Each peer watched only the next process of its host for an exit, and the stopped one was the leader's only watcher.

**Fix.** A peer also reads that neighbour's beats, wherever it sits, and watches past any that is late. To watch every neighbour would take a thread for each pair of peers.

**Test.** `Exits.PausedNeighbourHidesCrash`, with two paused neighbours and other hosts' peers between them, and `test_paused_neighbour_hides_crash` on real processes.

**Cost.** At most one more line in each beat's batch while all run. A neighbour counts as late after two of its beats, so a crash just after a pause waits that long for each paused peer in a row.
