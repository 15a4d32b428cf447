# cluster-succeeds-though-a-peer-crashed

State: fixed.

**Who found it.** A model that tested the operator's tools, as a lead.

**How it showed.** A peer of `fablock cluster` died of SIGSEGV. The command said nothing, and exited with 0.

**Cause.** Killing a peer by hand is what the command is for, so no death by a signal counted as a failure.

**Fix.** The signals of a crash count, and are named. SIGKILL and SIGTERM still do not.

**Test.** `test_cluster_succeeds_though_a_peer_crashed`.

**Cost.** None.
