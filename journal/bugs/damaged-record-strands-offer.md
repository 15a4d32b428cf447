# damaged-record-strands-offer

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** In the simulator a row was offered, and then its column's record was damaged. The submission never got a receipt.

**Cause.** The sender looks at the record once a pass, and one look cannot tell damage from a write under way. It did ask for the lock in the end, which failed with `corrupt`, but that error was dropped.

**Fix.** That error now ends the hold's offers as `unknown`, with `corrupt` and their tokens.

**Test.** `Offers.DamagedRecordStrandsOffer`, until [offers were deleted](../no-offers.md).

**Cost.** None.
