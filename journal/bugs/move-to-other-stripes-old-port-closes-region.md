# move-to-other-stripes-old-port-closes-region

State: fixed.

Found by a model that tested the fixes of the mirrors.

**How it showed.** Mirrors of two stripes were moved one at a time, and later moves took the freed ports. Once each stripe had the addresses that the other had at first, the next client stopped both until a restore. Nothing had gone back.
Two lone servers that swap their ports do the same in one step.

**Cause.** A [client's record](../clients-remember.md) goes by a stripe's addresses, and its lines named only the region. So one stripe's position was shown to the other.

**Fix.** A line now has the region's id plus one plus the stripe's number, and counts for that stripe alone. The id is random, so the sum tells regions apart as well as before.

The first idea was to put the stripe's number into the file's name. An upgraded client would then have forgotten all that the released one saw, just when servers are restarted. A line has no spare byte for a field of its own.
So a line with the plain id still counts for any stripe, as it always did.

**Test.** `test_move_to_other_stripes_old_port_closes_region`.

**Cost.** A client of an earlier release passes over the lines of newer ones. Its own lines can still accuse the wrong stripe, until they are overwritten or deleted.
