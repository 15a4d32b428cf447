# settle-refused-after-revoked-append

State: fixed.

Found by a model that tried to break the fixes of guards and fences.

**How it showed.** Inside its `with` block, a deposed leader's `settle` of the row that it had just tried raised "this thread holds domain", 40 times of 40.

**Cause.** The fix of [failed-append-unfences-deposed-thread](failed-append-unfences-deposed-thread.md) kept the dead guard, and with it the pin that refuses a wait for oneself. Its test had used a guard with no `with`.

**Fix.** The guard is kept as a fence only, and its pin goes.

**Test.** `test_settle_refused_after_revoked_append`.

**Cost.** None.
