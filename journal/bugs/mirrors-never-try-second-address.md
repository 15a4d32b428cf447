# mirrors-never-try-second-address

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** The machines' names each had an IPv4 address, and an IPv6 address that dropped packets. The mirrors never met.

**Cause.** A server listens on its name's first IPv4 address. A mirror called in the resolver's order, which has IPv6 first, and began again after 2 s.

**Fix.** The look-up of a name now puts IPv4 first, for peers, relays and mirrors alike. So a mirror first calls the address on which the other listens.

**Not done.** A mirror still does not vary its first address from call to call, as a client does. That matters if a name has several IPv4 addresses, the first drops packets, and `--listen` chose another.

**Test.** `test_mirrors_never_try_second_address` in `tests/bugs/test_dead_routes.py`.

**Cost.** None.
