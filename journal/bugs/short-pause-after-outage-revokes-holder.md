# short-pause-after-outage-revokes-holder

State: fixed.

Found by a model that tested the fixes of the lock. [loss-notice-misses-stripe](loss-notice-misses-stripe.md) tells how it showed, its cause, the fix and the cost.

**Test.** `LostStripe.ShortPauseAfterOutageRevokesHolder`.
