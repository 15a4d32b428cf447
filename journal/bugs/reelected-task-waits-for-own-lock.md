# reelected-task-waits-for-own-lock

State: fixed.

Found by a model that tested the later fixes of asyncio's fences.

**How it showed.** A task held one domain, won a lost one afresh, and then hung in a wait for the first.

**Cause.** Shedding a fence makes the task a new caller, and its pins named the old one.

**Fix.** Its blocks' pins pass to the new caller.

**Test.** `test_reelected_task_waits_for_own_lock`.

**Cost.** None.
