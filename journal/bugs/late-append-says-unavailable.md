# late-append-says-unavailable

State: fixed. It lost nothing.

**How it showed.** `fablock-search swarm --mix outages` failed at seed 36, once other changes had shifted its timing. An `append` under a guard of another stripe answered `unavailable`, though no server was out.

**Cause.** Its deadline passed while it widened that guard's hold. That step has a limit of 2 s of its own, and it took every timeout for that limit, even one that came from the call's earlier deadline.

**Fix.** It says `unavailable` only once its own limit has passed, and otherwise passes the timeout on. The search has the only test.
