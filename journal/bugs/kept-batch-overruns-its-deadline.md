# kept-batch-overruns-its-deadline

State: fixed. It came with a fix, and was never released.

Found by a model that tried to break the fixes of retention and mirrors.

**How it showed.** When the server fell silent just after a kept dataset's batch had committed, the append ended 4.0 s past its deadline, where 2.5 are allowed.

**Cause.** The drop after the commit waited out the silence, and the release then began a second allowance.

**Fix.** It went with the fix of [timed-out-batch-keeps-datasets-lock](timed-out-batch-keeps-datasets-lock.md). The tester's script passes.

**Test.** It has none of its own yet.
