# machine-snapshot-loses-rows-silently

State: open.

Found by a model that tested the servers.

**How it showed.** A lone server's machine went back to a snapshot, and so did two mirrors' machines while the third was away. A client that had not seen the later rows read too few.

**Cause.** Every witness that the servers can ask went back with them.

**What was tried.** [Clients remember](../clients-remember.md) proves that no rule can tell this from an ordinary stop. The parts that leave a witness are now fixed: [a disk that goes back while the machine stays up](disk-snapshot-passes-with-no-state-folder.md), and a client that returns [at another address](rollback-at-new-address-passes-client.md) or [after many starts](rollback-and-many-restarts-pass-client.md). The script that first showed this left the machine's memory alone, so the servers now catch that script's rollback. That is no fix for a real snapshot of a machine. An outside witness that every start must ask would be a new service, and a start would then depend on it.

**Test.** `test_machine_snapshot_loses_rows_silently` is the expected failure. It empties the memory too.
