# forced-init-spares-named-hosts

State: fixed.

Found by a model that tested the core.

**How it showed.** On a `direct` file with named hosts, `init --force` revoked nobody. An old holder had appends confirmed for up to 250 ms
after the next grant.

**Cause.** The formatting machine was none of the hosts, so it had no row to post in, and the failure was ignored.

**Fix.** A file's hosts share their caches, so a format writes the row of the seat's own host, which the peer reads before each store. On
none of the hosts, it also kills the peers that it can reach. A device is refused, as before.

**Test.** `test_forced_init_spares_named_hosts`.

**Cost.** None.
