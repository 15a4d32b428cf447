# refill-wipes-second-copy-of-acknowledged-rows

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors. The fix of [smallest-mirror-stays-full-for-good](smallest-mirror-stays-full-for-good.md) had caused it.

**How it showed.** A full follower still logged entries, and made the majority while the third mirror lagged. Its connection was reset, it was wiped, and the leader was killed. Acknowledged rows were gone.

**Cause.** The leader waited until the third had all that the full one had matched. A new connection sets that to zero.

**Fix.** It goes by the most that the full one has ever matched in this term.

**Test.** `Strain.RefillWipesSecondCopyOfAcknowledgedRows`. `remove_rules.py` has the rule.

**Cost.** None.
