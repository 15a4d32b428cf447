# waiter-cut-from-two-stripes-keeps-grant

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** A peer with a lock on stripe 0 waited on stripes 1 and 2, and lost both. It kept a grant on stripe 1 for the whole cut.

**Cause.** A beat names one stripe, and always named the same. The fix of [cut-off-waiter-keeps-grant](cut-off-waiter-keeps-grant.md) needs it to name the domain's, once.

**Fix.** Among lost stripes of equal stake it names one by chance, afresh at each look. That alone left an even chance for each of the waiter's questions, which come 8 s apart: in 16 runs the lock took from 3 s to over 30.
So a watcher now compares the waiter's sight with that life's beats for 2 s, for as long as they name some other stripe.

**Test.** `LostStripes.WaiterCutFromTwoStripesKeepsGrant`.

**Cost.** With many lost at once, the revocation can come some seconds later.
