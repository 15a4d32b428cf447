# timed-out-batch-keeps-datasets-lock

State: fixed.

**Who found it.** A model that tried to break the fixes of retention.

**How it showed.** A server was paused while a kept dataset's batch was committed. The append ended in doubt, and its writer kept the lock for good.

**Cause.** The fix of [refused-batch-drops-kept-rows](refused-batch-drops-kept-rows.md) put a commit before the release, and that commit's timeout skipped the release. No
release had this bug.

**Fix.** The release always follows, and a failed commit skips only the drop.

**Test.** `RetentionsLeftovers.TimedOutBatchKeepsDatasetsLock`.

**Cost.** None.
