# two-stalls-double-the-grace

State: open.

**Who found it.** The release's audit, as a call on three columns that was 498 ms late. The long fault search met the like in about 1 of 1,000 seeds.

**How it showed.** A call outlasts its deadline by more than 250 ms if its server stalls several times running, each time for less than the patience.

**Cause.** Past its deadline a call waits for each answer until the server has been silent for the patience, and an answer starts that afresh.

**Why it is open.** No fix was built. One budget for the whole call would fail what must succeed: a try, or a `lock_all` with no time, needs several round trips to a stripe that may be 300 ms away. A budget for only the time beyond
the usual round trip would spare those. But on a crowded machine it would add up ordinary delays, and call a free domain `busy`. A wrong answer is worse than a late one.

**Test.** `TwoStripes.TwoStallsDoubleTheGrace`, an expected failure.
