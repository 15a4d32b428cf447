# seldom-locker-keeps-lock-through-outage

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** While stripe 0 is out, a peer locks a domain that has had 2,048 grants since its own last. It holds that lock until the outage ends.

**Cause.** After so many epochs the record's stamp may have come full circle, so `Holding::exists` asked the catalogue under the lock, with the call's own deadline. It did the same after a growth, a new limit of bytes and a death.

**Fix.** The domain's own stripe already had a copy of the extent, whose checksum is seeded with the generation. If the stamp is right and that copy is there, the domain exists, and stripe 0 is not asked. So the locker goes on too.
After a death only the catalogue can tell, since the dead holder may have been deleting the domain. That read now gives up on a silent server. The locker then gives the lock back, waits for stripe 0 and queues again. See [Waiting with no lock](../waiting-with-no-lock.md).

**Tests.** `test_seldom_locker_keeps_lock_through_outage`, `Outages.ALockerFindsAGrowthWithoutStripeZero` and `Outages.ALockerAfterADeathWaitsForStripeZeroWithNoLock`.

**Cost.** A locker that has given the lock back loses its place in the queue.
