# submit-refused-for-others-full-queue

State: fixed.

Found by a model that tested the fixes of calls and rows.

**How it showed.** A thread's first small row for a column that it held was refused, because other columns had filled the peer's queue for a second.

**Cause.** The fix of [submit-waits-for-own-lock](submit-waits-for-own-lock.md) asked whether the row's commit needs the thread's lock, and not whether its room does.

**Fix.** It is refused only if it would not fit even once every column that does not wait for the thread has drained.

**Test.** `Order.SubmitRefusedForOthersFullQueue`.

**Cost.** None.
