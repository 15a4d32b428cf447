# distant-mirrors-reported-down

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** From 300 ms away, with a secret, `metrics` read the table and reported every mirror as down.

**Cause.** The connection, the greeting, TLS and the question had 500 ms together.

**Fix.** The limit is on silence, and is a second. That allows a round trip of about 500 ms.

**Test.** `test_distant_mirrors_reported_down` in `tests/bugs/test_mirror_clients.py`.

**Cost.** A look at a paused mirror takes a second, not half of one.
