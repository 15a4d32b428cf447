# cluster-never-stops-beside-deaf-peer

State: fixed.

**Found by** a model that tested the operator's tools.

**How it showed.** One peer ignored SIGTERM. `fablock cluster --seconds 1` never ended, and ignored Ctrl-C.

**Cause.** It waited for its peers with no limit, and with the stop signals blocked.

**Fix.** It kills a peer after 10 s, or at a further stop signal, and says so. Servers still get all the time that they need.

**Test.** `test_cluster_never_stops_beside_deaf_peer` in `tests/bugs/test_cluster_command.py`.

**Cost.** A peer that needs over 10 s to stop is killed.
