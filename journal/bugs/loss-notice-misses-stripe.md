# loss-notice-misses-stripe

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leader was cut off from the stripe of its domain, and not from stripe 0. `check()` failed, `on_loss` never fired, and a standby that reached every server waited for as long as the cut lasted.

**Cause.** Both the notice and the revocation went by the beats, which reach only stripe 0.

**Fix.** A peer already asked every other stripe about its own seat twice a second. If one is silent for the lease, `LinkWatch` warns the guards if the peer holds a domain there, and names the stripe in the beat if it holds, waits or has an unanswered write there.
The peer cannot tell its link's fault from the server's. Its watcher can, and revokes it after a second in which the stripe has answered the watcher. To stop beating would have ended lives at every pause of a server.

**Test.** `test_loss_notice_misses_stripe`, and the `LostStripe` suite, which also has a waiter, a peer with nothing there, and outages that revoke nobody.

**Cost.** Seven spare bits of the beat. A peer of several stripes wakes four more times a second. Its guards are warned together, so those on healthy stripes hear of an outage of a stripe where it holds another.
A peer that loses a stripe where it only waits is revoked with no warning before, and is told at its next beat.
