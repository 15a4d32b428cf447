# revoked-peer-hangs-after-move

State: fixed.

Found by a model that tested the servers.

**How it showed.** A paused peer was revoked while the leader moved to a new address. It never heard of that, and never rejoined.

**Cause.** A refusal counted only from an address in the URL.

**Fix.** It counts by the region that it names, wherever it comes from. See [stray-server-splits-clients](stray-server-splits-clients.md).

**Test.** `test_revoked_peer_hangs_after_move` in `tests/bugs/test_mirror_clients.py`.

**Cost.** None.

**What failed.** The test passed on the old code until it had a second peer. Presumably a peer that is alone finds the new leader by another link
first.
