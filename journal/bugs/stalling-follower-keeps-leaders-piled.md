# stalling-follower-keeps-leaders-piled

State: fixed.

**How it showed.** One follower stalled for 80 ms in every 400. Another mirror, which was healthy and preferred, was restarted, and never got its lead back.

**Cause.** A leader granted no bid while any mirror reported an overload, and those stalls counted as one.

**Fix.** Only the leader's and the bidder's overloads count, and [their slowness](../slow-leaders.md) is compared.

**Test.** `SlowFollower.DoesNotKeepThePreferredMirrorFromItsLead`, in simulated time.
