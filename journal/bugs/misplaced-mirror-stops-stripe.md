# misplaced-mirror-stops-stripe

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One machine was restarted with its stripes in the wrong order. Its refusals failed clients, although each stripe had a leader.

**Cause.** A refusal from any address of the URL was final.

**Fix.** It is final only if it has the region's format number, which a server gives only to a client at the right stripe, or if most addresses bear
it out. See [stray-server-splits-clients](stray-server-splits-clients.md).

**Test.** `test_misplaced_mirror_stops_stripe` in `tests/bugs/test_mirror_clients.py`.

**Cost.** A refusal for the wrong stripe or user takes two answers.
