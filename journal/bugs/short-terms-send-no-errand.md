# short-terms-send-no-errand

State: fixed. It was never released.

**Found by** the fault search, as "no call has ended for 2 s", once rows had stopped falling back to the lock.

**How it showed.** Three columns needed a repair, and their sender was bounced for ever.

**Cause.** A steward sends an errand when a lock has stood still for 250 ms. The search's stewards leave the office as soon as no parcel waits, which happened between any two bounces. Each successor began to count again. This was read from the run's log, since the seed no longer failed on the next commit.

**Fix.** A steward is not idle while a sender that it has bounced is due back. Stewards that are each killed within 250 ms would still send no errand.

**Test.** `StewardsTerm.OutlastsItsIdleLimitWhileABouncedSenderIsDueBack`.
