# relay-that-cannot-connect-strands-rows

State: fixed.

**Found by** a model that tested the servers, mirrors and relay, and by one that tried bugs which other projects have had.

**How it showed.** A relay ran, but could not reach the server. Submitted rows never landed and gave no error, although the peer's own connections worked.

**Cause.** A peer connected by itself only if the relay did not take its call. The relay took every call before its trunk was up.

**Fix.** A peer now keeps to the relay only once the server's first bytes have come through it. If the relay hangs up before then, or a second passes, the peer connects by itself.

**Test.** `test_relay_that_cannot_connect_strands_rows` in `tests/bugs/test_dead_routes.py`.

**Cost.** A relayed connection takes one more round trip to set up. A peer that calls while the server is silent for over a second keeps its own connection afterwards, which costs packets.
