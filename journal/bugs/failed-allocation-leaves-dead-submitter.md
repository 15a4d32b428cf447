# failed-allocation-leaves-dead-submitter

State: fixed.

**Who found it.** A model that made the cells for one failed allocation able to fail.

**How it showed.** An allocation failed in a table's first submission, and the program crashed later.

**Cause.** The peer got its pointers to the submitter before the last step that can fail, and so kept them after the submitter had been destroyed.

**Fix.** That step comes first.

**Test.** `FirstSubmission.FailedAllocationLeavesDeadSubmitter`. With the fix taken out, five of its allocations leave the pointers behind. The cells that found the bug [were lost](../gaps-in-the-checks.md).

**Cost.** None.
