# loss-notice-misses-stripe

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leader was cut off from the stripe of its domain, and not from stripe 0. `check()` failed, `on_loss` never fired, and a standby that reached every server waited for as long as the cut lasted.

**Cause.** Both the notice and the revocation went by the beats, which reach only stripe 0.

**Fix.** A peer already asked every other stripe about its own seat twice a second. If one is silent for the lease, `LinkWatch` warns the guards if the peer holds a domain there. After a second of silence the beats name the stripe.
The peer cannot tell its link's fault from the server's. A watcher can, and counts those beats like silence while the stripe answers it. To stop beating would have ended lives at every pause of a server.

**What went wrong first.** My first version named the stripe after the lease, and had the watcher revoke a second later. A model that tested the fixes of the lock found five faults in it:

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| lost-stripe-overlaps-run-command | A `run`'s command went on for up to 380 ms after the next grant | Its keeper freezes it by the time of the last answered beat, and beats were still answered | A beat that needs a lost stripe does not move that time, and the watcher counts a whole lease from the first |
| staggered-restart-revokes-holders | Healthy holders were revoked when stripe 1 came back before stripe 0 | The watcher believed the last beat from before the outage | Only new beats count, in a run with no gap of a second |
| short-pause-after-outage-revokes-holder | A holder that was paused as an outage ended was revoked within its lease | The same | The same |
| one-try-on-lost-stripe-costs-other-locks | A leader on stripe 0 was revoked, unwarned, for one timed-out call on the lost stripe | That call's writes were unanswered | A call counts only if the peer holds nothing |
| cut-off-neighbours-keep-lock | The holder was never revoked if its two watchers had lost the stripe too | Nobody else read its beats | Every peer names a stripe that it has lost, and watchers look past it |

**Test.** `test_loss_notice_misses_stripe`, and the `LostStripe` suites, which have a test of each name above.

**Cost.** Seven spare bits of the beat. A peer of several stripes wakes four more times a second. Its guards are warned together, so those on healthy stripes hear of an outage of a stripe where it holds another.
A `run` freezes its command in an outage of its domain's stripe, as in one of stripe 0.

A waiter that was spared for its other locks still kept a grant that it could not reach: [cut-off-waiter-keeps-grant](cut-off-waiter-keeps-grant.md).
