# direct-close-waits-for-other-region

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Closing an idle table hung while other threads wrote to another region.

**Cause.** Stores under way were counted by seat number, for the whole process.

**Fix.** Each attachment has its own count, and a revoker asks only those of that pool, seat and life. Using the seat's notes as the count
was dropped: a revoked life would write one after a device had been formatted anew.

**Test.** `test_direct_close_waits_for_other_region`.

**Cost.** A mutex at each join and leave.
