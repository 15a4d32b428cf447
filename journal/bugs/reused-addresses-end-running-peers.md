# reused-addresses-end-running-peers

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** Two mirrors were moved, and another region took their old addresses. At the next failover a running peer got `refused`, and lost its lock.

**Cause.** The peer took the two strangers' refusals for a majority, since it still counted the addresses of its URL.

**Fix.** Once a welcome has named the mirrors, only those addresses count.

**Test.** `test_reused_addresses_end_running_peers` in `tests/bugs/test_old_addresses.py`.

**Cost.** None.
