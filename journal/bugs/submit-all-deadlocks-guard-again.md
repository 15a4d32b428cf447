# submit-all-deadlocks-guard-again

State: fixed.

Found by a model that tested the fixes. It came with a fix of [submit-all-deadlocks-lock-all](submit-all-deadlocks-lock-all.md).

**How it showed.** A peer held `b` twice for 4 s, and appended to `a` in each hold. Beside one `submit_all` and one short hold of `a`, the second append timed out after 3 s.

**Cause.** After one failed try for `a`, the task held `a` and waited for `b` twice as long as `b` had taken before.

**Fix.** That fix was undone. A later one waits long only while the slots show no such circle.

**Test.** `JointLocks.SubmitAllDeadlocksGuardAgain`, whose append took 8.7 s.
