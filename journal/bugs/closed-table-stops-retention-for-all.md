# closed-table-stops-retention-for-all

State: fixed.

**Who found it.** A model that reviewed the design.

**How it showed.** A timekeeper kept a guard and closed its table. No row of the region expired for as long as it held that guard.

**Cause.** Its thread ended with the table, and the others waited for its life to end.

**Fix.** Its last round clears its name from the clock, and the others read the clock more often.

**Test.** `RetentionsLeftovers.ClosedTableStopsRetentionForAll`.

**Cost.** In a region with a policy, each peer reads two lines every 750 ms, where it did every 10 s.
