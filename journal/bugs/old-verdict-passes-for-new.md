# old-verdict-passes-for-new

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** In the simulator, with two rows chosen to collide: the second had a receipt with the first's position, and was not in the column.

**Cause.** A sender tested its verdict's slot against the new parcel's 32-bit check before it asked whether the slot had changed. The last parcel's words pass once in 2³¹, which a busy cluster meets within hours, though it matters only if that hold then ends.

**Fix.** A parcel has eight bits that only change its checksum, and the sender turns them until the slot's old words fail. Ignoring words that had not changed would have left a hole: a true intent can equal the old word.

**Test.** `Parcels.OldVerdictPassesForNew`, until [offers were deleted](../no-offers.md).

**Cost.** Two more short hashes for each parcel. The header's index has 24 bits, of which 21 are used.
