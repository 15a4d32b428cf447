# silent-callers-strand-relayed-rows

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** Callers with no secret kept 600 silent connections open. Peers that connected by themselves got in, but a relayed peer's rows had no receipt and no error.

**Cause.** With 512 strangers, a server closed each new lane at once, since lanes were too cheap to be allowed to push anybody out. The peer only ever called the relay again.

**Fix.** Lanes now come only from [a trunk that has been let in](stranger-fills-servers-memory.md), so they wait for a place and push the oldest stranger out by the same rule as connections. A peer also
[connects by itself](relay-that-cannot-connect-strands-rows.md) if no greeting comes through the relay.

**Test.** `Trunks.SilentCallersStrandRelayedRows` in `tests/server/trunk_test.cpp`.

**Cost.** A server keeps up to 4,096 waiting lanes, with a kilobyte each.
