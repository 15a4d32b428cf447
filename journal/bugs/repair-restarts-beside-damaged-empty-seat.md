# repair-restarts-beside-damaged-empty-seat

State: fixed. It was never released.

Found by an existing test, a quarter of an hour after [the banks](../banks.md) landed.

**How it showed.** Over a network, a dead holder's domain was never reclaimed if an empty seat's slot was damaged.

**Cause.** The repairer leaves such a slot out. It then compared the open seats with the slots that it had read, and took the difference for a new bank.

**Fix.** A repairer that has left a slot out goes by the roster's bell, as it did before.

**Test.** `SweepsDuty.IsNotHeldUpByDamageToAnEmptySeatsSlot`.

**Cost.** None.
