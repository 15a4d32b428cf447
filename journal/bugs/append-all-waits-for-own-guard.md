# append-all-waits-for-own-guard

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A thread held `a`, and submitted to `b` behind another thread's row for both. Its `append_all` on `b` then never returned.

**Cause.** Since [append-all-overtakes-submit](append-all-overtakes-submit.md) it waits for its caller's earlier rows. That row waits for the joint one, which waits for the guard.

**Fix.** The order cannot be kept, so the call is refused at once, as any other wait for a pinned domain is.

**Test.** `test_append_all_waits_for_own_guard`.

**What is left.** A guard that is not pinned may be unlocked by another thread, so that wait goes on to its deadline.
