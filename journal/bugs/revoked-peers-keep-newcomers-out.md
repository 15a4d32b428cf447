# revoked-peers-keep-newcomers-out

State: fixed.

Suspected by a model that read the server's code, and shown by the model that fixed it.

**How it showed.** A server was at its limit of connections, and some were those of a life that had been revoked while it was paused. Newcomers were turned away for as long as the pause lasted.

**Cause.** At the limit a server drops an idle connection, but never a peer's. It closes a revoked life's only when a request comes on it, and a paused process sends none.

**Fix.** A connection of a life that the server would refuse may be dropped too. If the process wakes, it connects again and is told that it is revoked.

**Test.** `Connections.RevokedPeersKeepNewcomersOut` in `tests/server/exposure_test.cpp`.

**Cost.** None.

The same reading found that a peer which has repaired has a fourth connection, for its repair life. The manual and `--help` said three, and now say four.
