# late-joiner-wipes-dead-keepers-record

State: fixed.

Found by a model, by reading, while it wrote [the rule](../proving-that-a-job-ended.md).

**How it showed.** A paused joiner's claim landed on a dead keeper's record. The lock was then freed with no look at the cgroup, beside work that had lost its other marks.

**Cause.** A missing record meant that no command had started, in a line that anyone may write.

**Fix.** The keeper's occupant line says that there was a record, and a missing one then holds up every revoker.

**Test.** `test_late_joiner_wipes_dead_keepers_record`.
