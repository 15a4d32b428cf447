# machine-snapshot-repeats-epochs

State: the epochs are defended, and the lost writes are a limit.

Found by a model whose part was not recorded.

**How it showed.** A file went back together with its folder, the state folder and the twin in memory. It was used as it was, and granted an epoch again.

**Cause.** Every witness had gone back with it.

**Fix.** The rollback cannot be noticed: the next start reads exactly what it would have read had the machine been stopped at the snapshot, and that must be served. But every start can skip the epochs
that may have been lost, and now does, [by the clock](../clock-floor.md). That file has the proof too.

A file's change time and the boot id go back with a machine's snapshot, or change at a plain restart too. A client that saw more is a witness, and servers heed it. [Clients now remember](../clients-remember.md) what they saw, across their own restarts. Mirrors on other machines are the way to have one that is always there.

**Test.** `tests/bugs/test_traceless_rollbacks.py` and `tests/faults/clock_floor_test.cpp`. The old test demanded a refusal, which is impossible. The new one demands higher epochs. `test_remembering_clients.py` has the clients on another machine.

**Cost.** Two writes for each domain, once after each start.
