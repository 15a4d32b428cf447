# held-snapshot-delays-exit-in-outage

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A program with a held snapshot closed its table while the server was down. The close took 12 s.

**Cause.** It waited to clear a hold that ends with the life anyway.

**Fix.** That chore makes no further try once the peer is closing.

**Test.** `test_held_snapshot_delays_exit_in_outage`.

**Cost.** The next writer or the timekeeper drops the surplus.
