# direct-admits-twin-containers

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two containers with one host name started together, and both joined. When one died the other could never have its lock.

**Cause.** A joiner looked at its neighbours before it took a seat, and only at its first join.

**Fix.** It looks again after taking the seat, so of two that race at least one sees the other. It does so at every join. One reachable
neighbour stands only for those of its own namespace.

**Test.** `test_direct_admits_twin_containers`, 60 races.

**Cost.** Both may be refused. A join reads its host's occupants twice more.
