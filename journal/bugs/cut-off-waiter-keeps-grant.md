# cut-off-waiter-keeps-grant

State: fixed.

Found by the model that fixed [loss-notice-misses-stripe](loss-notice-misses-stripe.md), of which it is the rest.

**How it showed.** A peer held a lock on stripe 0, waited for one on stripe 1, and was cut off from stripe 1. It was granted that domain, and kept it for as long as the cut lasted.

**Cause.** Only a revocation takes a grant back, and that ends the peer's other locks too.

**Fix.** The waiter cannot tell whether it has been granted the domain: revoking every such peer had let one timed-out try depose a healthy leader. Now a peer that finds it in its way revokes it. See [One silent stripe](../silent-stripes.md).

**Test.** `LostStripe.CutOffWaiterKeepsGrant`, the two tests after it, and `LostStripes.AWaiterWatchesWhoeverIsInItsWay`.

**Cost.** The waiter loses its other locks. Whoever wants the domain must stay in the region for a lease.
