# ctrl-c-just-after-a-look-acts-late

State: fixed.

Found by the audit.

**How it showed.** Ctrl-C ended a Python wait after up to 52 ms, where the manual says 50. The simulator gave 51.7 ms.

**Cause.** `Interruption::kPeriod` was the whole 50 ms, and leaving the queue comes after it.

**Fix.** A wait looks for signals every 40 ms.

**Test.** `TwoStripes.CtrlCJustAfterALookActsLate`. It drives the `Interruption` that Python uses, with no interpreter.

**Cost.** A short wait wakes a quarter more often. Leaving the queue of a distant server can still take more than the 10 ms that are left.
