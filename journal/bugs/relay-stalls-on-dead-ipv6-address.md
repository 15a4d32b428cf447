# relay-stalls-on-dead-ipv6-address

State: fixed.

**Found by** a model that tried bugs which other projects have had.

**How it showed.** A server's name had an IPv6 address that dropped packets. Peers worked until a relay ran on their host, and then their rows waited.

**Cause.** Peers tried IPv4 first, where servers listen. The relay went by the resolver's order, and waited out the kernel's two minutes for the first address.

**Fix.** The look-up of a name now puts IPv4 first, for peers, relays and mirrors alike. A peer also [gives up on a relay that does not get through](relay-that-cannot-connect-strands-rows.md).

**Test.** `test_relay_stalls_on_dead_ipv6_address` in `tests/bugs/test_dead_routes.py`.

**Cost.** None.
