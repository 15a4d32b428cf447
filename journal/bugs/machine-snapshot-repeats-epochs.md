# machine-snapshot-repeats-epochs

State: open.

Found by a model whose part was not recorded.

**How it showed.** A file went back together with its folder, the state folder and the twin in memory. It was used as it was, and granted an epoch again.

**Cause.** Every witness had gone back with it.

**Fix.** None is possible. The next start reads exactly what it would have read had the machine been stopped at the snapshot, and that must be served. [Which copy is the latest](../latest-copy.md#what-cannot-be-fixed) has the proof.

It was checked again for a witness that it overlooks. A file's change time and the boot id go back with a machine's snapshot, or change at a plain restart too. A hypervisor's generation id does tell, where there is one, but Linux does not give it to
programs. A client that saw more is a witness, and servers heed it. [Clients now remember](../clients-remember.md) what they saw, across their own restarts. Mirrors on other machines are the way to have one that is always there.

**Test.** `test_machine_snapshot_repeats_epochs` is an expected failure, with the clients on the same machine. `test_remembering_clients.py` has them elsewhere.

**Cost.** None.
