# loss-notice-spent-by-pause

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** After one long pause of the server, every `on_loss()` of a healthy guard fired at once with the old `unavailable`, and
the real revocation was told to nobody.

**Cause.** A notice kept its first cause for good, and the life's list forgot the notice once it had been given.

**Fix.** Only `revoked` is final. `unavailable` is withdrawn by the next answered heartbeat, and by a `check()` that succeeds, since a holder
may listen again before the heartbeat has noticed. Each callback still runs once.

**A wrong first try.** It never stored `unavailable`, and put the descriptor out at each `loss_descriptor()`. An existing test asks for the
descriptor each time that it polls, as a program may, and would never have seen it readable.

**Test.** `SilentServer.LossNoticeSpentByPause`.

**Cost.** The descriptor is no longer readable for good after `unavailable`.
