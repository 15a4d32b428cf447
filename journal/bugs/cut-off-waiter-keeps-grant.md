# cut-off-waiter-keeps-grant

State: open.

Found by the model that fixed [loss-notice-misses-stripe](loss-notice-misses-stripe.md), of which it is the rest.

**How it showed.** A peer held a lock on stripe 0, waited for one on stripe 1, and was cut off from stripe 1. It was granted that domain, and kept it for as long as the cut lasted.

**Cause.** Only a revocation takes a grant back, and that ends the peer's other locks too.

**Why it is open.** I first had such a peer revoked. But it cannot tell a call that landed from one that did not, so one timed-out try deposed a healthy leader.

**Test.** `LostStripe.CutOffWaiterKeepsGrant`, an expected failure.
