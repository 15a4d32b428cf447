# rollback-and-many-restarts-pass-client

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A server's machine went back, other clients wrote, and the server was then started 260 times. The client that had seen more was told nothing.

**Cause.** A stripe remembered the names of its last 256 terms, and passed any position that was older.

**Fix.** It remembers 16,384. Past that it refuses the client and says that it cannot tell, without stopping the stripe. Keeping only the terms that had a write was weighed, and not built: a steward writes at every start, and a client's record may name a term that had none.

**Test.** `test_rollback_and_many_restarts_pass_client`, and `Lineage.TakesAClientsWordForATermThatItHasForgotten` for the limit.

**Cost.** A stripe's state grows by 16 bytes with each term, to at most 256 KiB. Its format is the same. A client that has missed 16,384 terms needs its records deleted.

**What is left.** Terms that an earlier release had already forgotten still pass.
